# Two replicas stayed in one failure domain after a third was added

Found by a model that tested storage and replication.

**Symptom.** After a cluster grew from two racks to three, three of nine shards still had two replicas in one rack.

**Cause.** Replicas moved only between servers whose replica counts differed by two.

**Fix.** A backup also moves if that gives its shard another failure domain. The counts are then evened out without new conflicts.

**Limits.** A domain with under a third of the servers [gets about three replicas per server](bug-added-domain-server-fills-up.md), so some shards keep
two replicas in one domain until it has grown. No placement avoids both: a domain with a replica of every shard needs the capacity of a third of the cluster.

**Tests.** `ReplicaRecoveryTest.SpreadsReplicasOverAddedFailureDomain`.

**Second fix (0.4).** [Placement by predicted usage](replica-placement.md) lets a server carry six replicas. `ReplicaPlacementTest.SmallThirdDomainSeparatesAllReplicas` passes.
