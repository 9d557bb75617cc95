# One lookup after `abort-restore` blocked every further restore

Found by a model that tested the operator's tools.

**Symptom.** After an abort and `canopy fs stat /home`, `backup restore` failed with "the cluster is not empty, or clients have used it".

**Cause.** The ranges stay divided, so the lookup cached a grant of the root on another shard. A load revokes no grant, so the restore refused any, and nothing released it.

**Fix.** A fenced shard releases its grants in each turn, and the restore counts them only after the fence. A server of release 0.2 keeps them, and the restore is refused as before.

**Test.** `RestoreRaceTest.LookupsAfterAbortDoNotBlockTheNextRestore`.
