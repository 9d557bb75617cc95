# A member change waited forever for a server that could not catch up

Found by a model that tested storage and replication.

**Symptom.** A drain or a rebuild never ended if the joining server had a hung disk or a broken link to the primary, although other servers were idle.

**Cause.** A change was cancelled only if the controller too found the joining server down.

**Fix.** The primary reports a joining server as stalled after 6 s without a synced entry or snapshot progress, plus 1 s per 4 MiB of snapshot to
write. It keeps reporting it for 30 s after the cancellation, so all controllers agree without storing anything. The controller cancels the change if
it is optional or another server can join. A limit on the total time would abort large snapshots.

If no other server can join and the primary does not hear it, the members take turns as primary, because log entries are not relayed. If none reaches it, that costs a planned handover
every 6 s. A hung disk of the only possible server must be repaired.

**Tests.** `StalledJoinTest`. `ReplicaRecoveryTest.OnlyPossibleServerJoinsDespiteBrokenLink`.
