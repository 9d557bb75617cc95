# `rebuild-map` omitted three servers with their shards

Found by a model that tested the control plane.

**Symptom.** Three servers had been added at once, and were still loading after the loss of etcd's data. `rebuild-map --servers 3` succeeded. The advised `fsck --repair` then reset the channels to the missing shards, so that
the correct rebuild needed a salvage.

**Cause.** The guard knew only the shards of which a running server had a replica. The repair took a range of an unknown shard for one without an owner.

**Fix.** Each server logs the map's server count in its catalog. `status` gives the highest one, and `rebuild-map` refuses less. For disks that lack the count, the repair refuses before its first write
if a range row or a channel names a shard that the map lacks.

**Rejected.** Logging the shard count too: after a resize every server has replicas of the new shards, so the count follows from them.

**Cost.** One catalog record per server when servers are added.

**Tests.** `DestructiveCommandTest.RebuildRefusesCountWithoutAddedServers`, `RepairRefusesMapThatLacksShards`, and the random recovery rounds.
