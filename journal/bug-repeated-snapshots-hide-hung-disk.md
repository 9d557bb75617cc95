# Repeated snapshots hid the hung disk of a joining server

Found by a model that read the fixes of replication.

**Symptom.** Under writes, a member change never ended if the joining server's disk hung.

**Cause.** The server received a snapshot into memory, and fell behind the retained log while it waited for its disk. Each further snapshot counted as progress.

**Fix.** Once a whole snapshot is acknowledged, only a synced entry is progress.

**Tests.** `ReplicaPlacementTest.RepeatedStateTransfersToHungDiskAreStalled`.
