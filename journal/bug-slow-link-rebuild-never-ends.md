# A replica never joined over a slow link

Found by a model that tested the fixes of replication. Not in a release.

**Symptom.** At 5 to 10 Mbit/s, each joining server was cancelled as stalled in the middle of its snapshot, so a rebuild or an undrain never ended.

**Cause.** Only the primary's scan counted as progress, and it runs a window of 8 MiB ahead of the transfer.

**Fix.** Each newly acknowledged chunk counts as progress.

**Tests.** `ReplicaPlacementTest.SlowStateTransferIsNotStalled`.
