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
the whole timeout during a long backup. The answer to `OpenSnapshot` skips the output commit, since the first page confirms the epoch anyway. So a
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
