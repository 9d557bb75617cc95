# A server that was absent from a salvage kept its old replica

Found by a model that tested storage and replication.

**Symptom.** The server returned with a longer log than the survivor's. It never caught up, and the primary started about 180,000 snapshots in 30 s.

**Cause.** Its first map already named it as the joining server, so it did not remove the replica. Each snapshot then seemed older than its own
committed entries.

**Fix.** A joining server without a vote removes the replica that it has from an earlier epoch or process. No commit depends on that replica.
Comparing its log with `salvaged_epoch` failed, because a thaw and a rebuilt map reset that field.

**Cost.** A joining server copies the shard again after its own restart or a failover.

**Tests.** `ReplicaRecoveryTest.AbsentServerDiscardsLongerLogAfterSalvage`.

## The old disk of a member

A server that first rejoined with an empty disk and then started with its old one was a member, and kept that replica. A replica that has not caught up now compares each
position that it receives with its own log. A later epoch at an index that it has committed proves a salvage, and the server replaces the replica by an empty one.

**Tests.** `ReplicaRecoveryTest.MemberDiscardsDiskFromBeforeSalvage*`.
