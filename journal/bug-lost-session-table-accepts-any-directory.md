# A cluster that has lost its session table accepts any data directory (open)

Found by a model that read the recovery code, and reproduced by one that tested the operator's tools.

**Symptom.** After a salvage that empties the shard of the session table, or the restore of a backup that skipped it, the first mount decides the data directory. With a wrong `--data-directory`, it finds no contents, and the right mounts are refused.

**Cause.** Only the header of the session table stores the directory's id. A mount that kept running stores it again with its next renewal.

**No fix yet.** Other shards would need a copy of the id. The missing header cannot be an error, because a cluster that only libraries have used has none either.
Alternatively, a repair that finds files with objects could mark the id as lost. That needs a command that stores the id again, also if all contents are gone.

**Tests.** `RecoverySessionTest.LostSessionTableRefusesAnotherDataDirectory` is expected to fail.
