# The lock of an ended mount stayed after a salvage

Found by a model that tested the operator's tools.

**Symptom.** After a salvage of the session table's shard, or the restore of a backup without it, the only mount could never lock a file.

**Cause.** The new mount got the id of the old holder. The other partitions started from the logical time, which restarts in a restored cluster.

**Fix.** [Session ids follow the clock](bug-salvage-shared-session.md) in all partitions.

**Test.** `RecoverySessionTest`: `BackupWithoutSessionTableRepeatsNoId` and `LostSessionTableRepeatsNoId`.
