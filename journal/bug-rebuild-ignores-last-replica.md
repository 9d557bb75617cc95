# Nothing used the last replica after the loss of etcd's data

Found by the model that wrote the salvage.

**Symptom.** With etcd's data and two disks of a shard lost, only a backup helped, although the third replica and all other shards were intact.

**Cause.** `rebuild-map` needs two intact replicas, and `shard salvage` needs a map.

**Fix.** `rebuild-map --accept-data-loss` writes a map in which the affected shards are salvaged and all are frozen, and then runs the salvage's repair. The salvage
cannot do this itself, because it does not know the number of servers. `RebuildMap` has one more field, which a controller of 0.2 refuses.

**Tests.** `DisasterRecoveryTest`: `SalvageUsesLastReplicaAfterLossOfEtcdData` and `RebuildSalvagesShardWithoutAnyReplica`.
