# A rolled-back channel acknowledged batches that it never delivered

Found by a model that reviewed the design, and reproduced on two `RedoChannels` objects.

**Symptom.** A sender that had lost five batches sent eight new ones. Five were acknowledged and never delivered, without any report. With one new batch, the server aborted, and did so again
after each restart. A receiver that had lost batches stalled the channel without a report.

**Cause.** A sequence number alone identified a batch, and a shard on old disks uses it again. The receiver took the new batches for duplicates.

**Options.**

| Option | Result |
| --- | --- |
| A handshake at the start of each epoch, with the sequence number at that time | Wrong: a second failover before the handshake hides the rollback |
| A hash chain over the batches | Exact, but hashes every handoff, and the batches that 0.3 left in outboxes have no chain |
| The sequence number and the epoch that sealed the batch, like a Raft entry | Exact, because no epoch is used twice. Stored batches of 0.3 have epoch 0 at both ends. Chosen. |

**Fix.** A batch names the epoch of its predecessor, and an acknowledgement that of the last received batch. A query names the last acknowledged one. So the end that was rolled back detects it.

A deposed primary sees the same contradictions. So the shard logs a `conflict` record and stops: that entry commits only if the primary is current, and then outlasts failovers. This replaces the abort
for every kind of conflict. The repair after `shard salvage` compares epochs too, so it delivers the batches with reused numbers.

**Tests.** `ChannelRollbackTest`, `RolledBackShardTest`, `StateConflictTest`.
