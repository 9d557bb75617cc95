# The file offset after an append follows the cached size (open)

Found by a model that compared the manual with its promises.

**Symptom.** Another mount appends 6 bytes to an empty file, and this one appends 1. The contents are right, but `lseek(SEEK_CUR)` returns 1 instead of 7.

**Cause.** `generic_write_checks` sets the position to the cached size before the kernel sends any request, and the reply to a write has only a count.

**Why it has no fix.** Even a refreshed size can be outdated when the bytes are appended, and no notification changes a file offset. Failing such an append would break every log that two mounts share.

**Test.** `MountAppendTest.FileOffsetFollowsRemoteAppend` is expected to fail.
