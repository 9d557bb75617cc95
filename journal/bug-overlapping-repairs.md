# One repair thawed the shards under another

Found by a model that tested the operator's tools.

**Symptom.** A second `fsck --repair` started while the first one read the namespace. The first thawed the shards when the second had reset the
channels of only some. The next move aborted two servers.

**Cause.** A thaw named no repair, and only a later request to a shard detected a takeover. A delayed first request of an old repair also displaced a
newer one.

**Fix.** The freeze stores a repair id in the cluster map, and the thaw and every request to a shard must match it. The id is the map version that the
freeze expected. A random id would not do: a retransmitted freeze could bring it back after a takeover. A shard cannot tell an old id from one
that its map lacks yet, so it asks for a retry, and the command fails once its own map shows the takeover.

**Cost.** A field in the map, which is zero outside a repair; a controller of 0.2 cannot read the map during one. The `canopy` of 0.2 cannot repair.

**Tests.** `RepairFreezeTest.Superseded*`, `RepairFreezeTest.DelayedRequestsOfEarlierRepairHaveNoEffect`.
