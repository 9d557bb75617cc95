# A server that had never joined made `rebuild-map` demand a salvage

Found by a model that tested the control plane.

**Symptom.** A fourth server was started after etcd had lost its data. `rebuild-map` refused a count of 3, and with 4 asked for `--accept-data-loss`, which deleted the snapshots of an undamaged cluster.

**Cause.** Every reporting server counted as part of the cluster, and a shard without replicas as lost.

**Fix.** A server with an unused data directory counts only if another disk records it; otherwise it joins after the rebuild. For a count that is too high, the refusal names the recorded one instead of advising a salvage.
A shard whose creation was interrupted is created again, but only if no disk at all is lost.

**Rejected.** Creating it while one disk is lost: a salvage can leave a shard one member, whose loss would then give an empty shard without a word.

**Tests.** `DestructiveCommandTest.RebuildNeedsNoSalvageForServerThatHasNeverJoined`, `RebuildNeedsNoSalvageForShardThatHasNeverServed`.
