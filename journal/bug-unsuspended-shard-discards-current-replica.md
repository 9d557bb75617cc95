# A shard with two undetected old disks discarded its returning current replica

Found by a model that tested the fixes of the recovery, and reproduced in the simulator.

**Symptom.** Six servers started on old copies, and one shard refused those of servers 0, 1 and 2. The operator put back these three directories. A shard on servers 4, 5 and 0 had lost an acknowledged write,
and server 0 deleted its current replica "from before a salvage".

**Cause.** Only shards with a majority on the refused servers were [suspended](bug-current-disks-refused-after-old-disks.md). The others began a new epoch, which superseded the current disks.

**Fix.** A restarting shard is suspended if any member is on a refused server. Its entry in the map lists those members, and the suspension lasts until one has restarted, or two if there are several.
So the documented procedure still needs no other restart. The log message no longer claims a salvage.

**Cost and limit.** While one shard refuses its disks, more of its neighbours are down, even if their other two disks are current. The map has one more field during a suspension,
so controllers of release 0.2 refuse it and ask for their upgrade. That keeps them from ending the suspension, but only upgraded controllers perform failovers meanwhile. On real processes, they resumed when it ended.
A shard that shares no server with a refusing one, or that starts [long before it](bug-early-shard-is-not-suspended.md), has [no evidence](bug-recent-disk-copies-undetected.md) of its old disks.

**Tests.** `DisasterRecoveryTest`: `ShardWithTwoUndetectedOldDisksWaitsForItsCurrentDisk`, and `SuspendsOnlyShardsWithOldDisks`, which expected the narrower rule before.

**Since 0.4.** `SuspendsOnlyShardsWithOldDisks` was removed in bf22ddda, when the [cold-start barrier](cold-start.md) replaced suspensions.
