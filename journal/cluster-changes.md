# Draining, replacing and restarting servers, and rebuilding the map

Writes may wait at most 300 ms during a planned change. Options without numbers were rejected on
paper, not built.

## A drain is one field in the map

The controller could already replace a lost member and return a replica to its preferred server. A
drained server is therefore a member that is always replaceable and never chosen, and an undrain is
the existing return path. The mode is in etcd, so a drain survives its command and its controller.

Deleting the server's shard was rejected: range hints, channels and transaction ids name shards for
an unbounded time. The shard moves like any other replica instead. The cost is one server with two
primaries until the id is used again.

For restarts, a handover on SIGTERM would need no command, but it cannot wait for the redundancy of
the whole cluster, and it would delay every stop while the controllers are down.

## Replacing a machine exposed a hole

Writing the procedure "start a new machine with the same id" raised the case in which the old one
was only partitioned. Both processes could vote: the old one with a deposed primary, the new one in
a seal. The old one would also register again while still counting as caught up. Three rules close
this. `SessionStart` and `SealReply` carry the incarnation, which must match the receiver's map. A
controller ignores a registered process whose address is not the map's. That process exits when it
sees the map. The cost: a primary that is cut off from all controllers accepts no restarted backup.

Always giving a replacement a new id needs none of this, but adds a shard per replacement.

## Rebuilding the map

- An etcd snapshot is old by definition, so it reuses epochs and may name former members.
- Taking the newest map in any server's memory needs no outage. It does not cover a site-wide power
  loss, the likely cause, so a second procedure would still be needed.
- Chosen: restart all servers first. Unregistered processes have promised nothing and their logs
  cannot change, so the most recent log of a shard holds every committed entry, whoever the members
  were. The cost is the outage of one full restart.

One more than the highest epoch on the disks is not enough: promises are never written, and an
absent disk can hold the marker of an epoch that never served. The new epoch is the highest visible
one plus 2^20, or the wall time in milliseconds if that is more. The first term needs no clock. The
second exceeds the map version of running clients, and the epochs of a rebuild that was itself lost.

## Write latency

In the simulator, the longest write during a drain, an undrain or a rolling restart is below 30 ms.

`operations_guide_test.sh` adds, drains, undrains and restarts servers under 2,000 operations/s, with
three etcd members. These runs had the lowest priority under an unrelated load average of about 60,
so they are rough.

| Run | Median write | Longest write |
| --- | --- | --- |
| 32 cores, without the changes | 1.5, 1.6 ms | 43, 28 ms |
| 32 cores | 1.5, 1.9, 1.6 ms | 35, 96, 134 ms |
| 12 cores shared with compilers | 8, 15, 8 ms | 235, 387, 336 ms |

The slowest operations of the 387 ms run were in a member change, where the shard waits for a second
etcd write: new members were recorded 60 to 164 ms after their epoch. The bound thus needs a fast etcd.
