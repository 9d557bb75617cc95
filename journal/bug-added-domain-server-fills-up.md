# One server in a new failure domain limited the capacity of the cluster

Found by a model that tested the fixes of replication. Not in a release.

**Symptom.** The only server of a third rack got a replica of every shard. Once it was full, all creates failed with ENOSPC.

**Cause.** A move for a failure domain ignored the replica count of its destination.

**Fix.** Such a move needs a destination with fewer than three replicas, or a domain with a third of the servers. A limit relative to the leaving
server still gave the new one four replicas.

**Cost.** With a smaller third domain, some shards keep two replicas in one domain.

**Tests.** `ReplicaPlacementTest.OnlyServerOfAddedDomainIsNotOverloaded`.
