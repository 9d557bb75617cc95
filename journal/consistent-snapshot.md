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

Clients do not carry the number. So the cut respects every dependency through records, but not the order of one client's operations
on unrelated shards during the round trip in which the cuts are taken.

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

fsck lost one check: a transaction that waits forever but still has all its records looks, in one snapshot, like one that waits briefly.

## Restore

Replaying creates cannot keep inode numbers or ctimes, so shards accept raw records behind a durable fence. Raising the existing shards' inode
counters is not enough, because a shard that is added later can have the id of a shard of the old cluster. Each handoff therefore carries the counter.

## Measurements

Rough: a shared 32-core machine at a load average of about 30, lowest priority, no client load, process start and handshakes included.
500,050 paths; the file has 49 bytes per path. The effect on the latency of concurrent writes was not measured.

| Command | Seconds |
| --- | --- |
| `backup create`, 3 servers | 0.41, 0.39, 0.31 |
| `fsck`, 3 servers | 0.43, 0.41, 0.47 |
| `backup restore`, 4 servers | 0.73 |
