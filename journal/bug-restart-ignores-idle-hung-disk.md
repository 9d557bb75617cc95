# `server restart` does not notice an idle hung disk

Found by a model that tested the fixes of replication. Open.

**Symptom.** The command stops a server although another member's disk hangs, and the shard commits nothing until the server is back.

**Cause.** A disk is reported only after a sync has been pending for 6 s.

**No fix yet.** The command would have to wait for a new sync from each other member.

**Tests.** `ReplicaPlacementTest.RestartDetectsIdleHungDisk` is expected to fail.
