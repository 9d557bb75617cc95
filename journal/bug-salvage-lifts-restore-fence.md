# A salvage lifted the fence of a restore from one shard

Found by a model that tested the fixes of restore, salvage and the controllers.

**Symptom.** During an unfinished restore, a shard that a salvage had emptied answered `ENOENT` and accepted creates, which prevented any later restore.

**Cause.** The shard had lost its `RestoreState` with its log.

**Fix.** The repair fences such shards before the thaw. It does not if an unfenced shard has entries: the salvage has then revived an aborted restore,
and the next abort would erase the files of clients.

**Tests.** `RestoreRaceTest.SalvageFencesEmptiedShard`, and `SalvageDoesNotExtendAbortedRestoreToUsedShards` for a revived restore.
