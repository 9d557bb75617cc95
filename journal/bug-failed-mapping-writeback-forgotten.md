# A failed write-back of a mapping was reported only once

Found by a model that tested the mount.

**Symptom.** Without passthrough, half of 8 MiB of stores did not fit in the data directory. The second `fsync` succeeded, and after a reader's `close`
the writer saw no error at all.

**Cause.** The mount returned the error only to the kernel, which reports it once and marks the pages as clean.

**Fix.** The mount keeps it like a failed sync of the object, so each `fsync` and `close` fails until the last close. The release of an exclusive lock,
which promises that the stores are written, unlocks and then reports it. There is no cost.

The kernel sends no `FLUSH` for a `close` that reports its own record of an error (`fuse_flush`), so that process kept its fcntl locks. The mount therefore no longer passes the error
to the kernel, unless the file is lost. An error that no call has reported by the last close, as after an `munmap`, goes to the next open.

**Tests.** `MountWritebackTest.*`, `FileContentsTest.FailedWritebackFailsEverySync`.
