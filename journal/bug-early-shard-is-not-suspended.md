# A shard that started before the refusing one served from old copies

**Fixed in 0.4.** The [cold-start barrier](cold-start.md) has replaced suspensions. `ColdStartTest.HoldsShardThatStartsLongBeforeTheRefusingOne` passes. The rest describes release 0.3.

Found by the model that wrote the suspension, and reproduced in the simulator.

**Symptom.** Six servers started on old copies, 0, 4 and 5 first. Their shard served without a write that the map had not recorded. Another shard then refused the disks of servers 0, 1 and 2,
and server 0 discarded its current replica, with that write, when the operator put it back.

**Cause.** A [suspension](bug-current-disks-refused-after-old-disks.md) began only once all members of the refusing shard had reported.

**Partial fix.** A shard whose members have all restarted is suspended provisionally if one of them belongs to a shard whose recorded commit is on no running server. That becomes a lasting suspension if the other shard refuses its disks,
and ends when a server has the commit, or after 10 s. The map shows it as a suspension without `old_disk_servers`, so its format is unchanged.

**Cost.** After a restart of all members of a shard, one with a lagging or empty disk can delay it by up to 10 s, while the other members of one of that server's shards are down.

**No complete fix exists.** Until servers 1 and 2 report, an old copy on server 0 equals a current disk that had stopped receiving the other shard's entries before a power failure. If those two never return, the shard of servers 0, 4 and 5 must serve.
So every wait ends, and a later start misses it.

**Tests.** `DisasterRecoveryTest`: `SuspendsShardThatStartsBeforeTheRefusingOne` and `ProvisionalSuspensionEndsWithoutTheAbsentServers`. `canopy_simulator --recovery` now starts the servers in any order.
`SuspendsShardThatStartsLongBeforeTheRefusingOne` is expected to fail.
