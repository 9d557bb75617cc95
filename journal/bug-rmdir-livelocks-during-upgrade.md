# An `rmdir` livelocked during a rolling upgrade

Found by a model that tested the fixes of `rm` and the trash. No release has the bug.

**Symptom.** The `rmdir` of a directory with a trash timed out if its entry was on an upgraded server and its parent's inode on one of release 0.2. The name stayed locked.

**Cause.** The [new trash ids](bug-repeated-restore-by-id-fails.md) changed the key of the entry. Release 0.2 sent the transaction back for its own key, without locking the parent.

**Fix.** A removal also reads, and thus locks, the key of release 0.2. It uses that key if the transaction arrives without a lock on the new one.

**Cost.** One more read per removal into a trash, and one more lock if it spans shards. An `rmdir` that release 0.2 decides does not keep the parent.

**Test.** `TrashUpgradeTest.RmdirMovesToParentWithLockOnKeyOfOldRelease`.

**Since 0.4.** `RmdirMovesToParentWithLockOnKeyOfOldRelease` was removed in 1f48e1f4, when [the code for old programs was deleted](no-mixed-versions.md).
