# `stat` missed the effect of a failed `fallocate`

Found by a model that tested the mount.

**Symptom.** An `fallocate` extended the object and then failed with ENOSPC. `stat` on that mount reported 6 bytes, and `read` returned 25 MB.

**Cause.** Only a successful change marked the file as unsettled.

**Fix.** Every failed change of the object does so too, also a write or a write-back. The settlement compares the object with the inode, so a failure without
an effect leaves the mtime alone. It costs one settlement after a failure.

**Test.** `FileContentsTest.StatShowsSizeAfterChangeThatFailedPartway`.
