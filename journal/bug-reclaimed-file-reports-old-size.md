# fstat of a reclaimed file returned an old size

Found by a model that tested the mount. A mount's session expired while it had an unlinked file open, and another mount deleted the file. Reads and writes failed with EIO, but `fstat` omitted the last writes.

**Cause.** The mount answered every getattr of a removed inode from its cache.

**Fix.** It fails with EIO if that inode is a lost open file. So it does while the inode is still an orphan, because its object is deleted first.

That test still failed once under load. If the mount had paused just after its own removal of the file, its next registration pass opened the file again, to retain it for `O_PATH` descriptors.
Until that registration failed, the inode did not count as lost. The pass now opens no lost file unless the session of the removal has its lease.
So a file whose lock had expired before its removal is not retained for an `O_PATH` descriptor if the lease lapses just then.

It failed again once under ThreadSanitizer, and not in 160 repetitions. An `fsync` fails with EIO as soon as the object is gone, but did not mark the file as lost, so a following `fstat` could succeed.
A failed sync now renews the registration. The simulation reproduces that order; that it was this failure's is inferred.

**Tests.** `SessionTest.FailedSyncOfReclaimedFileMarksItLost`, `MountRemovedInodeTest.FstatOfReclaimedFileFails`, `PausedRemovalTest.ReclaimedFileStaysLostDuringRegistration`, `SessionTest.RetainsRemovedFileWhoseLockHasExpiredBefore`.
