# `sendfile`, `splice` and `copy_file_range` into a file failed with ESTALE

Found by a model that tested the mount. Release 0.3 does not have it.

**Symptom.** After another mount's append, these calls failed with ESTALE if they wrote at the kernel's outdated size.

**Cause.** Only the caller's system call tells such a write from an `RWF_APPEND`. `read_write_call` knew only the variants of `write`, so the caller counted as [untraceable](bug-write-at-outdated-size-gives-estale.md).

**Fix.** It knows the three calls, which never append. So does the check for the truncation that follows a failed write.

**Test.** `MountCachedSizeTest.SplicingCallsWriteAtOutdatedSize`.
