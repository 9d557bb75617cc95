# A new shard needed a salvage after the loss of one disk

Found by a model that tested storage and replication.

**Symptom.** A member had lost power when its shard was created. After another member lost its disk, the shard stayed down.

**Cause.** A replica of a new shard is marked intact when it sees the entry without members. The controller recorded all three members once two had
the marker, so the third later counted as a lost disk.

**Fix.** The primary of a new shard waits up to 1.5 s until all voters have synced the marker, which follows the intact mark in their logs. The
controller records the primary and the backups that have, and the third joins by a member change. Marking a late member intact would hide a real loss
of its disk.

**Cost.** A new shard with an absent voter starts 1.5 s later.

**Tests.** `ReplicaRecoveryTest.NewShardSurvivesDiskLossAfterServerMissedItsCreation`.
