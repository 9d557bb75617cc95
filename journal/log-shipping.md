# Log shipping and snapshots

Options without numbers were rejected on paper, not built. Timings are from one 32-core machine with
an unrelated load average of 20 to 44, so they are rough.

## Messages per commit

Wake-ups and syncs cost more than the namespace logic. A turn with writes sends one message to each
backup, and a backup answers once per sync. The commit index and the epoch confirmation travel in
those messages. Read-only turns share one outstanding request to one backup; asking both would
double the messages to save 2 ms once per failure. Replies wait in one reused buffer per turn.

With one request outstanding, the median was 1.0 ms for a create and 0.29 ms for a stat. With 1,536
creates outstanding in one directory, a shard did 171,000 per second in its first million files and
110,000 in the next 700,000. In a profile of the second run, all of `Server::finish_turn` (logging,
shipping and releasing replies) had 4.5% of the samples, and executing requests 58%. The next gains
are in the store's lookups, not here.

The messages are [paced](append-pacing.md). Not tried: limiting those in flight per backup. It would save wake-ups on a slow shared disk,
but an entry that waits for an acknowledgement misses the sync that starts with it.

## Retained log

Entries leave memory as soon as all three replicas have synced them, so a healthy shard keeps almost
none. A fixed 64 MiB per replica would add 67 bytes per file at a million files.

## Snapshots of a primary that is ahead of its commit

- Scan, then replay the log from the start of the scan. Under load the retained log overflows before
  a large scan ends, and the transfer never finishes.
- Send entries between the slices, and install when the last one is committed. If the other backup
  is down, that commit needs the receiver: a deadlock.
- Chosen: send committed entries between the slices, and end with the undo of the uncommitted ones.
  The receiver holds exactly the committed state and waits for nothing but its own disk.

A wiped backup of 3 million files caught up in 1.7 s, and the longest write meanwhile took 26 ms.
Rebuilding a replica of 8 million files on another server had a longest write of 52 ms.

Random simulation found one hang. Chunks have their own connection, so the first chunk can overtake
an earlier message with entries. That message made the backup drop the snapshot silently, and the
primary retransmitted later chunks forever. The backup now starts a new session in that case.
