# A stalled restore finished the attempt after an abort

Found by a model that tested the operator's tools.

**Symptom.** A restore stalled, and was aborted and repeated. The first command then resumed and reported success, with half of the files missing.

**Cause.** Only the backup's id identified a restore, so the new attempt accepted the requests of the aborted one.

**Fix.** Each attempt replaces the low 32 bits of that id with a random value, which a resuming command adopts and an abort discards. No format changes, but a resume tells backups apart by only 32 bits.

**Test.** `InterruptedBackupTest.StalledRestoreDoesNotFinishTheAttemptAfterAnAbort`.
