# A suspension outlasted a restart just after a power loss

**Fixed in 0.4.** The [cold-start barrier](cold-start.md) has replaced suspensions. `ColdStartTest.RestartOnLaggingDiskJustAfterPowerLossOpensBarrier` passes. The rest describes release 0.3.

Found by seeds 13 and 92 of `canopy_simulator --recovery`. No release had the suspension.

**Symptom.** The servers ran on old copies and one empty disk, and lost power. They then started as the manual says, the one with the empty disk first. Its shards stayed suspended until it restarted again.

**Cause.** A controller keeps a report for 2 s after a power loss. With those of the stopped servers, the new process seemed to be refused too, so its restart did not count toward [the end of the suspension](bug-suspension-ends-on-old-disks.md).

**Fix.** An empty disk counts as refused only once all members of the refusing shard have reported the map version that registered its process. The simulation had been given a pause of 3 s that hid the bug; it is removed.

**Still open** for a current disk that lags behind the recorded commit. If its server registers within those 2 s, the reports equal those of a restart on an old copy just before the others lose power, which must not count.
Delaying that verdict too could end a suspension on an old disk, which loses writes. So the shard waits for one more restart, which `status` names.

**Tests.** `DisasterRecoveryTest`: `RestartOnEmptyDiskJustAfterPowerLossEndsSuspension`, and `RestartOnEmptyDiskDuringRefusalDoesNotEndSuspension` for the opposite case. `RestartOnLaggingDiskJustAfterPowerLossEndsSuspension` is expected to fail.
