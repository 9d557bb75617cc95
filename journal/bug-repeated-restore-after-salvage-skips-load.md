# The restore that a salvage advised loaded nothing

Found by a model that tested the fixes of restore, salvage and the controllers.

**Symptom.** A salvage took one shard back into a finished restore. The advised repetition reported all paths, although the lost ones stayed missing.

**Cause.** A restore skips the load if any shard is in `kFinished`.

**Fix.** The repair writes `kFinished` to every shard in an unfinished phase if any shard has it. The salvage then completes with the loss that it announced, and a repetition is refused.
A second load would be unsafe, because clients may have written since the restore.

**Tests.** `RestoreRaceTest.SalvageDoesNotReopenFinishedRestore`.
