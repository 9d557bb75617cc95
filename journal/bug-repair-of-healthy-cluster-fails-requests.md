# `fsck --repair` on a healthy cluster failed the requests in flight

Suspected by a model that tested the operator's tools, and reproduced in the simulator.

**Symptom.** Creates that ran during the command failed with `ETIMEDOUT`, although it repaired nothing. All file locks ended too.

**Cause.** The command always froze the shards. A repair drops the retry records, so the outcome of a retransmitted mutation is unknown.

**Fix.** If every shard serves and none is frozen, the command checks first, and repairs only after a problem, a warning or a failure of that check.
Keeping the retry records was rejected: the repair would have to resolve those in handoffs and undecided transactions, and a mistake would execute a mutation twice.

**Cost and limit.** One more read of the namespace. A repair that is needed still fails the mutations in flight, as the manual says.

**Tests.** `RepairFreezeTest`: `RepairOfHealthyClusterFailsNoRequestInFlight` and `InterruptedRepairNeedsAnother`.
`ControlPlaneTest.SalvagesShardsAfterLossOfTwoDisks` provokes a warning, so that the command repairs.
