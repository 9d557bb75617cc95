# A member change waited for a joining server that reached no controller

Found by a model that tested the fixes of replication.

**Symptom.** A drain did not end while its joining server reached the primary but no controller.

**Cause.** The vote needs that server's report, and a cancellation needed the primary to find it silent or stalled.

**Fix.** The primary also reports a server as stalled that has been ready for 6 s without a vote. A controller that hears it gives the vote long before that, so controllers with
different views do not cancel and restart the change in turns. After an outage of etcd, a joining server that is up and ready still gets its vote.

**Limit.** If no other server can join, the change waits: a member that no controller hears could not take part in a failover.

**Tests.** `ReplicaPlacementTest`: `ReplacesJoiningServerWithoutControllers` and `KeepsCaughtUpJoiningServerDuringOutageOfControllers`.
`DisasterRecoveryTest.KeepsCaughtUpJoiningServerDuringOutageOfEtcd`.
