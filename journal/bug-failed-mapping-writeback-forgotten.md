# A failed write-back of a mapping was reported only once

Found by a model that tested the mount.

**Symptom.** Without passthrough, half of 8 MiB of stores did not fit in the data directory. The second `fsync` succeeded, and after a reader's `close`
the writer saw no error at all.

**Cause.** The mount returned the error only to the kernel, which reports it once and marks the pages as clean.

**Fix.** The mount keeps it like a failed sync of the object, so each `fsync` and `close` fails until the last close. The release of an exclusive lock,
which promises that the stores are written, unlocks and then reports it. There is no cost.

**What remains.** By its source, the kernel sends no `FLUSH` for the one `close` that reports the error itself. That process's fcntl locks then stay until its next
close of the file, or the last close of the description.

**Tests.** `MountWritebackTest.FailedWritebackFailsUnlockAndEachSyncAndClose`, `FileContentsTest.FailedWritebackFailsEverySync`.
`MountWritebackTest.CloseThatReportsFailedWritebackRemovesFcntlLock` is expected to fail.
