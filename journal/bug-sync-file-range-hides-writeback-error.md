# `sync_file_range` and `syncfs` succeed although their write-back fails (open)

Found by a model that tested [another fix](bug-failed-mapping-writeback-forgotten.md), of which this is a regression. It needs a mapping without passthrough. `fsync`, `msync` and `close` report the error.

**Cause.** The mount reports success to the kernel and keeps the error itself, and neither call reaches the mount: only virtiofs sets `fuse_conn::sync_fs`.

**Attempt.** Passing the error to the kernel while the file has no lock made both calls fail. But after an `munmap`, the next open's `fsync` then got the kernel's EIO instead of the storage's error,
and the mount cannot tell whether the kernel has reported an error. Passing it always would again let a `close` keep its locks. Neither call makes data durable on a mount, so the change was dropped.

**Test.** `MountWritebackTest.FailedWritebackFailsSyncFileRange` is expected to fail.
