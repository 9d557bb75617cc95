# A rebuild never ended if the joining server was slower than the log

Found by a model that tested the fixes of replication.

**Symptom.** A link of 10 Mbit/s led to the joining server while a client logged 4 MB/s. In 180 s, seven snapshots were sent and none installed, although an idle server could have joined.

**Cause.** Since the [fix for slow links](bug-slow-link-rebuild-never-ends.md), every acknowledged chunk counted as progress. The new entries precede each slice, so they can stop the scan.

**Fix.** Only an acknowledged slice beyond those of all earlier transfers is progress.

**Tests.** `ReplicaPlacementTest.StateTransferThatCarriesOnlyNewEntriesIsStalled`.
