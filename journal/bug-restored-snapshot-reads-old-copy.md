# After a restore, a new snapshot read the copy of an old one

Found by a model that tested the operator's tools.

**Symptom.** A file was open for writing during a backup, and its writer later expired, so a snapshot got a copy of it. After the restore and `fsck --settle`, a new snapshot returned that copy instead of the file's contents.

**Cause.** A copy's name holds the content version and the snapshot number. A restore or a salvage takes both back, so they occur again.

**Fix.** The `fsck --settle` that [allows snapshots again](snapshots-after-recovery.md) first deletes all copies, and syncs their directories.

**Test.** `RecoverySnapshotTest.SettlementRemovesTheCopiesOfLostSnapshots`.
