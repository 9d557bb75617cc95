# fstat of a reclaimed file returned an old size

Found by a model that tested the mount. A mount's session expired while it had an unlinked file open, and another mount deleted the file. Reads and writes failed with EIO, but `fstat` omitted the last writes.

**Cause.** The mount answered every getattr of a removed inode from its cache.

**Fix.** It fails with EIO if that inode is a lost open file. So it does while the inode is still an orphan, because its object is deleted first.

**Test.** `MountRemovedInodeTest.FstatOfReclaimedFileFails`.
