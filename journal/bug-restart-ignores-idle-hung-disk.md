# `server restart` did not notice an idle hung disk

Found by a model that tested the fixes of replication.

**Symptom.** The command stopped a server although another member's disk hung, and the shard committed nothing until the server was back.

**Cause.** A disk is reported only after a sync has been pending for 6 s, and an idle server starts none.

**Fix.** The command's status requests make each server write an empty frame, and it waits for a sync of each other member before the handover. Servers of 0.2 ignore the request, and are not awaited.

**Tests.** `ReplicaPlacementTest.RestartDetectsIdleHungDisk`.
