# A write at an outdated size fails with ESTALE (open)

A cost of [the fix of `RWF_APPEND`](mount-content-limits.md#fixed). It needs io_uring, AIO or a caller that the mount may not trace.

**Symptom.** A `pwrite` at the kernel's cached size fails with ESTALE if another mount has changed the size and its announcement has not arrived. A repetition works.

**Cause.** Its request equals that of an `RWF_APPEND` write, which would overwrite the other mount's data.

**Why it stays.** Only the caller's registers or memory tell the two apart, and an error is better than a loss.

**Test.** `MountCachedSizeTest.UntraceableWriteAtOutdatedSizeSucceeds` is expected to fail.
