# A restore from a pipe left the cluster fenced

Found by a model that tested the operator's tools.

**Symptom.** `backup restore <(cat FILE)` fenced the cluster, and then failed with "is not a Canopy backup".

**Cause.** A restore verifies the file, fences the cluster, and reads the file again.

**Fix.** It refuses a pipe first.

**Test.** `RestoreRaceTest.PipeIsRefusedBeforeTheFence`.
