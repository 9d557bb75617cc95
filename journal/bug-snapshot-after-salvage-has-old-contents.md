# The scheduled snapshot after a salvage had old or unreadable contents

Found by a model that tested the operator's tools.

**Symptom.** The schedule had become due during the outage, and ran at the thaw. A file that had been overwritten after the surviving log read correctly, but had its old contents in the snapshot, or gave EIO.

**Cause.** The salvage took the inode back to an earlier generation. A live open finds the successor, and a snapshot must not. A snapshot between a restore and `fsck --settle` had the same fault.

**Fix.** [Snapshots wait for `fsck --settle`](snapshots-after-recovery.md), after which the schedule takes one at once.

**Test.** `RecoverySnapshotTest.TakesNoSnapshotBeforeTheSettlement`.
