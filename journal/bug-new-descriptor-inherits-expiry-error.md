# A new descriptor's first `fsync` failed with the error of an expired one

Found by a model that tested the mount. Release 0.2 has it too.

**Symptom.** Without passthrough, a lock expired while its holder had a dirty page, and its `close` failed with EIO. The first `fsync` of a later descriptor failed too, although its data was written.

**Cause.** The mount passed the failed write-back to the kernel, which keeps it with the node until some `fsync` has reported it. A `close` does not count, and the next open used the same node.

**Fix.** The mount acknowledges that write-back, as it does [after an error of the storage](bug-failed-mapping-writeback-forgotten.md). Each `fsync`, `msync`, `close` and unlock of the lost file fails anyway.
The kernel still gets the error if the pages can be those of a usable description, which needs an open that overlaps the expiry: otherwise [the node is retired](bug-expired-holder-written-back-through-other-mapping.md).

**Cost.** `sync_file_range` and `syncfs` now [miss this error too](bug-sync-file-range-hides-writeback-error.md).

**Test.** `MountOutdatedStateTest.NewDescriptorDoesNotInheritErrorOfExpiredHolder`.
