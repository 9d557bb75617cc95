# A restore that spanned a salvage reported success without most files

Found by a model that tested the fixes of restore, salvage and the controllers.

**Symptom.** The command printed "restored 60000 paths", and the cluster had 27,494.

**Cause.** The salvage lost acknowledged records but kept the id of the attempt, so the command continued after them.

**Fix.** The repair gives an unfinished restore a new attempt id. The running command fails, and its repetition loads all records.

**Tests.** `RestoreRaceTest.RestoreFailsAfterSalvageHasLostItsRecords`.
