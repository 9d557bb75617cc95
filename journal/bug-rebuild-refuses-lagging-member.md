# `rebuild-map` refuses absent drained servers beside a lost disk and a lagging member

**Fixed in 0.4.** Each replica [logs its members](cold-start.md#creation-and-logged-members), and the test passes. The rest describes release 0.3.

Found by a model that tested the operator's tools, and reproduced in the simulator.

**Symptom.** Two drained servers are absent and one disk is lost, which the manual allows. The command refuses: "shard 0 has fewer than 2 intact replicas of its last epoch".

**Cause.** A member had stopped before the last failover. No disk records the members or the drained servers, so this looks like a former member's replica beside an absent member with later writes.

**Not fixed.** Without that check, `RebuildWithoutTwoMembersCountsNoReplicaOfEarlierEpoch` would lose an acknowledged write silently. A fix needs the members on the disks, which changes their format.
The command succeeds once the drained servers run, and `--accept-data-loss` continues from the most recent replica.

**Tests.** `DisasterRecoveryTest.RebuildWithoutDrainedServersAcceptsMemberOfEarlierEpoch` is expected to fail.
