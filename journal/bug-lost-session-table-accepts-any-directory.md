# A cluster that has lost its session table accepts any data directory (open)

Found by a model that read the recovery code.

**Symptom.** After a salvage that empties the shard of the session table, the first mount decides the data directory. With a wrong `--data-directory`, it finds no contents, and the right mounts are refused.

**Cause.** Only the header of the session table stores the directory's id. A mount that kept running stores it again with its next renewal.

**No fix yet.** Other shards would need a copy of the id. The missing header cannot be an error, because a cluster that only libraries have used has none either.

**Tests.** `RecoverySessionTest.LostSessionTableRefusesAnotherDataDirectory` is expected to fail.
