# A backup of release 0.2 hid the old disks of its shard

**Fixed in 0.4.** The [cold-start barrier](cold-start.md) has replaced suspensions. `BarrierTest.DetectsRefusalIfBackupReportsNoPosition` passes. The rest describes release 0.3.

Found by a model that tested the operator's tools.

**Symptom.** With upgraded controllers, servers of 0.2 started on old copies. A [provisional suspension](bug-early-shard-is-not-suspended.md) ended after 2 ms, and the shard lost a write that the map had not recorded.

**Cause.** A backup of 0.2 that hears its primary reports no position, which the controller took for a current disk.

**Partial fix.** For the start of a provisional suspension and the end of any, such a backup counts like an absent server. That kept the write in five start orders of six real servers of 0.2.

**Cost.** A shard whose members have all restarted can wait up to 10 s for another shard's recovery, if only backups of 0.2 have that shard's recorded commit.

**Limit.** A lasting suspension still needs a moment in which all members of the refusing shard report positions. It has no timeout, so beginning it without them could stop shards whose disks are current.
Random restarts of a mixed cluster on old copies lost writes before this fix, and were not repeated after it.

**Tests.** `ProvisionalSuspensionTest.ContinuesIfBackupReportsNoPosition`. `DetectsRefusalIfBackupReportsNoPosition` is expected to fail.
