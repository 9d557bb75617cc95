# An empty disk among old copies, or an outage of etcd, prevented the suspension

Found by a model that tested the core. No release had the suspension.

**Symptom.** Two servers started on old copies and the third on an empty disk. One shard refused them, but the others served, and later deleted their current replicas with an acknowledged write.
After an outage of etcd, idle shards likewise served from old copies, and then refused the current disks.

**Cause.** The controller's test for old disks was narrower than the candidate's. It required three intact replicas instead of a seal quorum, and used the commit in the previous map,
while the candidate got the newer one that the same plan recorded.

**Invariant.** From the map version in which a shard refuses its servers' disks as old copies until they are replaced, no restarted shard with a member on them gets a primary.
So their replicas are not superseded, which is the only way in which the current ones get deleted.

**Fix.** `has_old_disks` is now the candidate's condition: no log has the last known commit, and a seal quorum is intact. A server without a replica counts as an empty one.
A suspension needs intact disks only to begin, and a restart on an empty disk does not count toward the majority that ends it.

**Cost and limits.** If a server restarts on an empty disk while the others still run on old copies, it must restart once more; `status` names that step.
A shard that has started [long before the refusal](bug-early-shard-is-not-suspended.md), or beside a shard with only one intact replica, has [no evidence](bug-recent-disk-copies-undetected.md) of its old disks.

**Tests.** `ColdStartTest.EmptyDiskAmongOldOnesDoesNotOpenBarrier` and `ColdStartTest.OutageOfEtcdDoesNotOpenBarrier`. `canopy_simulator --recovery` has both faults, and `spec/failover.pml` has the empty disk.
