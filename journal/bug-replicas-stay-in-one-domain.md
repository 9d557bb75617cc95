# Two replicas stayed in one failure domain after a third was added

Found by a model that tested storage and replication.

**Symptom.** After a cluster grew from two racks to three, three of nine shards still had two replicas in one rack.

**Cause.** Replicas moved only between servers whose replica counts differed by two.

**Fix.** A backup also moves whenever that gives its shard another failure domain. The counts are then evened out without new conflicts.

**Cost.** With three domains, each holds a replica of every shard, as in a new cluster. The servers of a small domain therefore hold more, until they
report a lack of capacity.

**Tests.** `ReplicaRecoveryTest.SpreadsReplicasOverAddedFailureDomain`.
