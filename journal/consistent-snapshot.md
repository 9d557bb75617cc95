# One consistent snapshot for backup and fsck

## Problem

A scan of a changing cluster misses a renamed or migrating record, or sees it twice. fsck compensated by
[scanning again](online-administration.md), and under constant writes ended with warnings. A backup cannot compensate at all.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Pause all shards and drain the channels | One slow shard stalls every write. |
| Fork each server | Copying the page tables stalls the event loop, and the simulator cannot run it. |
| Fuzzy copy, then replay each log to a cut | Needs the same cut, and also log retention and a sorted store in the tool. |
| Log the cut, so that it survives a failover | Before-images on three replicas and in checkpoints, to save a rare restart. |
| A number on each message between shards (Lai-Yang), and volatile before-images | Chosen: outboxes and sequence numbers are already records, so no channel needs recording. |

The before-images live in a second `StateStore`, which can be freed over many turns. A message carries the number only while its
sender's cut is open; otherwise every new primary would take a cut for a snapshot that ended long ago.

## Real-time order

That cut respects every dependency through records, but a backup could hold `/b/done` without the `/a/output` that was created before it.

| Option | Why not |
| --- | --- |
| Clients carry the number | Orders one process. A scheduler that starts a job on another host carries nothing. |
| Cut at a common wall time, after a commit wait | Needs a bound on clock error. |
| Pause execution everywhere, then cut | Correct, but the queued requests run in one burst, and writers wait for two round trips. |
| Hold each shard's replies from its cut until the reader has heard of all cuts | Chosen. Execution continues, and the first page request is the release. |

A shard that takes its cut from a peer's message holds replies only if that peer still does; otherwise every new primary would hold them for
the whole timeout during a long backup. The answer to `OpenCut` skips the output commit, since the first page confirms the epoch anyway. So a
slow disk does not prolong the hold. In the simulator the longest create during 50 backups stays under 10 ms, and under 300 ms when one cut comes 1 s late.
`fsck` needs no such order and holds nothing.

## What the simulation found

The random test runs fsck continuously during requests, moves and faults, then restores a backup during faults and compares the trees (200 seeds).
Each of these was removed alone, to see that the test notices:

| Removed | First failing seed | Report |
| --- | --- | --- |
| Taking the cut on a peer's number | 2 | A range has no owner. |
| Running the batched tasks before the cut | 45 | A lock has no transaction. |
| Sealing the open channel batches before the cut | 95 | A lock has no transaction. |

It found two bugs in the first version:

- Replicas are compared at one log index, against the primary's last 128 digests. The check also used the digest of a replica that was not a
  backup, which can hold uncommitted changes, and reported a false mismatch (seed 5).
- A server that was added during a restore had no restore state, so the command gave up and left the cluster fenced.

fsck lost one check: a transaction that waits forever but still has all its records looks, in one snapshot, like one that waits briefly. It now [compares start times](bug-fsck-misses-waiting-transaction.md).

## Restore

Replaying creates cannot keep inode numbers or ctimes, so shards accept raw records behind a durable fence. Raising the existing shards' inode
counters is not enough, because a shard that is added later can have the id of a shard of the old cluster. Each handoff therefore carries the counter.

The first loader closed a request after the record that took it past 128 KiB, so an inode with 4,000 locks and a large xattr made a request above the limit of 256 KiB.
Checking first would not have sufficed: an inode's registrations have no limit, and 40,000 of them take 480 KB. Large batches now travel in parts that the shard
collects in memory; after a failover it reports offset 0. Raising the limit for administrators would have needed a second limit in the transport.

An abort erases page by page, and lifts the fence only after every shard has left the erasing phase; otherwise a repeated abort could erase what
clients had written meanwhile. The restore moves ranges before it loads, because a move of loaded directories leaves grants that an abort could not revoke.

## Measurements

Rough: a shared 32-core machine at a load average of about 30, lowest priority, no client load, process start and handshakes included.
500,050 paths; the file has 49 bytes per path. The effect on the latency of concurrent writes was not measured.

| Command | Seconds |
| --- | --- |
| `backup create`, 3 servers | 0.41, 0.39, 0.31 |
| `fsck`, 3 servers | 0.43, 0.41, 0.47 |
| `backup restore`, 4 servers | 0.73 |

## The steps of a cut in 0.4

1. The reader notes each shard's epoch, and picks a number above all that the shards have seen.
2. A shard takes its part of the **cut** when it first sees that number, from the reader or in the header of another shard's message. So no cut
   includes a message that was sent after its sender's cut.
3. From then on the shard keeps the old value of each record that changes before the reader has passed it.
4. For a backup, a shard holds its replies to clients from its cut until its first page is read, which is after all cuts.
   So no client learns of an operation after one cut in time to start another before a later cut. `fsck` holds no reply.
5. The reader pages through all shards in parallel. It adds the handoffs and the redo that were in flight, which the outboxes hold, and the [deferred entries](../docs/architecture.md#deferred-entries).
   An undecided transaction has written nothing.

While no cut is open, this costs one branch per mutation and two bytes per message between shards.

## Inode numbers after a restore

The counters, also those of servers that are added later, skip:

| The numbers of | Because |
| --- | --- |
| The backup, and the next 34 billion of each shard of the old cluster | They start at least 2³⁵ above the backup's highest counter. |
| An earlier restore, [salvage or repair](../docs/salvage.md) that the backup does not include | They start at a value that rises by 32,768 per second of the [servers' time](../docs/guarantees.md#timestamps), plus the least multiple of 2³⁵ that the first row needs. |
| Every object that a release before 0.4 has written | [`fsck --settle`](../docs/backup.md#mounting-the-restored-cluster) raises them. |

The second row needs right clocks, and that no shard has averaged over 32,768 new inodes per second between the two events. If the earlier one added a higher
multiple, its numbers lie ahead of the new counters instead. The last row has no such condition.
