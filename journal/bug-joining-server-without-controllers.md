# A member change waits for a joining server that reaches no controller

Found by a model that tested the fixes of replication. Open.

**Symptom.** A drain does not end while its joining server reaches the primary but no controller.

**Cause.** The vote needs that server's report, and a cancellation needs the primary to find it silent or stalled.

**No fix yet.** Cancelling on the controller's view alone could make two controllers with different views cancel and restart the change in turns.

**Tests.** `ReplicaPlacementTest.ReplacesJoiningServerWithoutControllers` is expected to fail.
