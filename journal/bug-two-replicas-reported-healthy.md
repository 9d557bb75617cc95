# Shards with two replicas were reported as healthy

Found by a model that tested storage and replication.

**Symptom.** After `rebuild-map --absent` on three servers, `canopy status` was `healthy`, although stopping any server stopped every shard.

**Cause.** Neither the status nor `server restart` counted a shard's members.

**Fix.** Both require three, or one per server in a smaller cluster.

**Tests.** `RedundancyStatusTest.ReportsShardWithTwoMembers`.
