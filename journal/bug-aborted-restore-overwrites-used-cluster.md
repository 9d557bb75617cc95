# An aborted restore overwrote later files

Found by a model that tested the fixes of restore, salvage and the controllers.

**Symptom.** A restore stalled just after shard 0 had entered `kLoading`. It resumed after `abort-restore`, and replaced a file that a client had created since.

**Cause.** Each phase change ended with a swap from `kNone`, meant for added shards. After an abort, all shards are in `kNone`.

**Fix.** Shard 0 never takes that swap. Another shard in `kNone` is only fenced, and advances once shard 0 has confirmed the attempt after that.
Otherwise the command lifts the fence and fails, so a stalled command can at worst cause `EBUSY`.

**Tests.** `RestoreRaceTest.AbortedRestoreLoadsNothingIntoUsedCluster`.
