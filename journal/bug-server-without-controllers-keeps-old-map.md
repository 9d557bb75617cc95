# A server that reached no controller kept sending to a dead primary

Found by a model that tested the core.

**Symptom.** Server 0 could not reach the controllers, and a shard of which it held no replica failed over. Every request that needed both shards
timed out.

**Cause.** A server fetched the map from a peer only for a later epoch of one of its own shards.

**Fix.** Link pings and their answers carry the sender's map version, and a server fetches the map from any peer that is ahead.

**Tests.** `ReplicaRecoveryTest.ServerWithoutControllersLearnsOfRemoteFailover`.
