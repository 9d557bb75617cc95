# After `rebuild-map`, a returning current disk was overwritten

Found by a model that tested [cold starts](cold-start.md).

**Symptom.** A shard starts on old copies of all its disks, which no witness reveals. Then etcd loses its data, `rebuild-map` runs, and the shard logs more entries than it lost.
A current disk that returns now is replaced by a snapshot, and `status` says `healthy`. Without the loss of etcd, it is kept and reported.

**Cause.** Only the cluster map records where each cold start continued the log.

**Fix.** The replicas log those positions and the epoch of the last salvage with their members, and `rebuild-map` takes the latest record.

**Test.** `ColdStartTest.KeepsReturningDiskAfterRebuildOfTheMap` and the next two.
