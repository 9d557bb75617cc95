# Sessions and locks of 20,000 mounts

All figures are from `canopy_simulated_sessions` (16 servers, `data-center` profile, one run each) or from scripted simulations. CPU time is that of the whole
simulator per call, on a loaded machine, so only its ratios count. No run used 20,000 real mounts.

## Sessions

Every renewal was a write on shard 0, and read all 32 buckets to find overdue sessions and the least acknowledged sequence number. So the table's work
grew with the square of the number of mounts.

| Design | Busiest shard, writes/s | CPU per renewal, µs |
| --- | --- | --- |
| One table (`--one-partition`) | 5,336 | 471 |
| 127 more partitions, as slots of one placement | 5,336 | 97 |
| The same, each with a placement of its own (kept) | 957 | 124 to 172 |

The first row is two and a half cores on one event loop. Wrong guess: that the balancer would spread any 127 hot slots. It keeps a small directory whole unless the
process is busy, and it took the placement for one. As subdirectories they spread over 8 shards within the first phase, until each was below the threshold of 1,000 accesses/s.
After the balancer was simplified, a second run left 1,553 writes/s on the busiest of 9 shards.

Not built: renewals that only update memory, as in ZooKeeper. They would save the commits, but leave all requests on one shard, and add protocol state that is not a record.
Always hashing to a partition would make the only mount of a small cluster inspect 128 of them every four seconds. So partition 0 takes the first 256 sessions, and
a small cluster behaves as before. Its records are the table of 0.1, which needs no migration.

The grace period of reclamation needs no global sequence. The reclaiming mount remembers one number per partition, and a mount never changes its partition.
A partition in which nobody renews has no clock, so checks and inspections advance it too. That also lets `subtree unseal` outwait the last mount.

Found by reading: the clock advanced by up to a quarter of the *caller's* timeout. After an outage, one mount with a timeout of an hour could expire all others. A step is now at most 8 s.

## Shared locks

Raising the limit alone would make each call decode and encode the whole list: about 900 KB with 20,000 holders (computed), as would each `stat` of the file.

- Registrations and shared locks beyond 64 lie in 64 bucket records beside the inode. Exclusive locks stay in it, so a shared request reads one bucket.
  An exclusive request that meets no conflict reads all of them, at most about 3 MB. The inode keeps one registration while any bucket has one, so orphans, fsck and backup do not change.
- A mount takes one shared `flock` for all of its processes. Otherwise 20,000 hosts with 32 HDF5 readers each would need 640,000 locks. Each call still asks the cluster,
  because a granted lock must show earlier writes, and an unlock must prove that the lock was held. Byte-range locks are not combined.

20,000 locks within one second took at most 2.4 ms each in simulated time, and no more CPU time than a renewal.

## Blocked locks

A waiter sent a lock call and a session check every 50 ms: 40 requests/s each, or 800,000/s for 20,000 waiters (computed).

| Option | Outcome |
| --- | --- |
| The server holds the request | Not built. Clients take an unanswered request for a stall: they retransmit it and change their source of the cluster map. |
| A logged queue that grants locks | Not built. A grant to a dead waiter would block the others for a session timeout. |
| A volatile queue that only notifies, like `CB_NOTIFY_LOCK` of NFSv4.1 | Chosen. Losing it costs time only. |

A release notifies the first waiters that are compatible with each other. One that does not follow within 50 ms is skipped. The server does not see the shared locks
in other buckets, so two exclusive waiters could notify each other forever; a waiter is therefore notified at most once per change of the locks.

A waiter still repeats its call after 1 s plus 20 ms per earlier waiter, at most 30 s. That is about 110 requests/s for 100 waiters instead of 4,000, and 1,600 for 20,000 (computed).
The cost: after a failover or a move of the file, or the expiry of the holder, the first waiter can be a second late instead of 50 ms.
