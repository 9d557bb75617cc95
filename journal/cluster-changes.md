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
this. `SessionStart` and `FenceReply` carry the incarnation, which must match the receiver's map. A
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

## The guide on separate machines

Five 4-core virtual machines (3 ms round trip) got the Debian package, with a dedicated etcd beside three of the servers.
They do not boot systemd and have no SSH access, so each unit's `ExecStart` ran as the user `canopy`, and `server restart`
ran on the machine that it restarted. The tree had 3.3 to 4 million entries, under 7,000 operations/s. One run each:

| Step | Duration | Longest write |
| --- | --- | --- |
| Upgrade and rolling restart | 2.1 to 2.6 s per server | 91 ms |
| Add a server, including the moves of replicas | 12 s | At most 96 ms |
| Drain | 4.3 s | 59 ms |
| Stop the drained server | | 34 ms |
| Backup | 10 s | 47 ms |
| Restore from four shards into five, without load | 6 s | |
| A machine goes silent, and is replaced | | 986 ms |
| The same, and it was etcd's leader | | 2,925 ms |

New members were recorded 16 to 34 ms after their epoch, which supports the explanation of the 387 ms above.

**The 986 ms were two failovers.** After the drain one server led two shards. The silent server led none once its shard had
failed over, and a primary's report still listed it as ready, so 14 ms later it received a planned handover. Readiness
and suspicion had the same timeout. Readiness now ends after half of it. `HandsNoShardToServerThatHasJustGoneSilent`
fails at its first pause without that change.

**etcd's leader** costs an election (1 to 2 s) and the controller's request timeouts. Nothing was changed; the guide now
recommends other machines for etcd.

## Replicas for an added server

A fourth server held one replica, while two others went from three to four, so growth raised the largest memory use.
Computing the initial ring again would move replicas between old servers too, and was rejected on paper. Instead a shard
whose servers have no other change due replaces a backup by a server with at least two replicas fewer. Each move lowers
the sum of the squared counts, so the process ends. Mistake: the first version planned before the new server's own shard was
counted, and made three moves where two suffice.
