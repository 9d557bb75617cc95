# `F_OFD_GETLK` with `F_UNLCK` found no lock

Found by a model that compared the mount with ext4, where that query returns the description's own lock.

**Cause.** The servers tested only for conflicts.

**Fix.** A test of `LockType::kUnlocked` returns an overlapping lock of its owner.

**Test.** `MountOpenFileTest.OfdQueryWithoutTypeFindsOwnLock`.
