# A restart of the controllers skipped a provisional suspension

**Fixed in 0.4.** The [cold-start barrier](cold-start.md) has replaced suspensions. `ColdStartTest.HoldsShardWhoseMembersReportLateToRestartedController` passes. The rest describes release 0.3.

Found by a model that tested the operator's tools. No release had the suspension.

**Symptom.** Two members of a shard ran on old copies, and the third started together with the controllers. The shard served without a write that the map had not recorded, 3 s before another shard refused the disks.

**Cause.** A [provisional suspension](bug-early-shard-is-not-suspended.md) begins in the plan that registers the last member. The new controller made that plan before the other two had reported to it.

**Partial fix.** In its first 2 s, a controller makes no plan while a shard has an unregistered member, no eligible one, and one that is up in the map but has not reported yet.

**Cost.** If servers and a controller start together while another member stays down, registrations and failovers by that controller wait until 2 s after its start.

**Limit.** A member whose first report takes longer counts as down, although it may still reach the other members. `DisasterRecoveryTest.SuspendsShardWhoseMembersReportLateToRestartedController` is expected to fail.

**Test.** `DisasterRecoveryTest.SuspendsShardWhoseLastMemberReportsFirstToRestartedController`.
