# Bounded work: entries, messages, turns and slots

## Problem

An ordinary user could take a shard down for good. One turn was one log entry of any size, an entry was one message, and
a backup closed the connection at 64 MiB. Both cases were reproduced with release 0.1 on three servers, and a restart
repaired neither:

- 12,000 `chmod` calls on files with a 60 kB xattr, held during a failover and then run in one turn: an entry of 103 MB.
- 1,200 such files published by `link` through one temporary name, then moved. Their inodes share a slot, which a handoff
  never divided: an entry of 72 MB.

Below the limit, the same inputs stalled other writers for up to 2 s. Five mechanisms replace that.

## 1. A small change to a large record logs a delta

| Option | Why not, or why |
| --- | --- |
| Xattrs and locks in records of their own | Every operation that locks, carries, grants, backs up or erases an inode would handle several records, and all stored inodes would need a migration. |
| Overwrite bytes at fixed offsets | Idempotent, but the fields are varints: the first `chmod` adds 18 bytes of times and shifts the xattrs. Counting from the end fixes `chmod` and fails for a new lock. |
| **Copy and insert, guarded by a checksum of the base** | Chosen. About 80 lines below `LoggedStore`, and it covers every table. |

Checkpoints and snapshots are fuzzy, so a delta can meet a later version of its record. It then does nothing, and the
record stays unchanged until the replay reaches that version. If the later version equals the base, the delta applies,
and so do all that follow. A record therefore always holds a version that existed. The same argument holds for the undo
at the end of a snapshot. `ValueDeltaTest` replays and undoes from a copy of each version.

The undo has to be a delta too. Only redo counts toward the limit of uncommitted bytes, so full undo records would have
grown a thousand times faster than that limit while a commit stalls.

Costs: a replay of deltas takes time in proportion to the records, not to the log. And a record that changes its key is
still logged whole: the rename of an inline file, its first link, and a transaction that carries it to another shard. A
delta against another key is not safe for a fuzzy copy.

## 2. A budget per turn and per commit pipeline

Work is counted in bytes of requests and of records read, which bounds time, log and output alike. A turn may start 1 MiB
of it, and 4 MiB may be uncommitted. The rest waits in a queue that serves client processes in rotation.

- A limit per turn alone does not help other writers: their entry queues behind up to 64 MiB of earlier ones.
- Holding the *input* is not enough. One message can hold thousands of forwarded requests, one unlock can release thousands
  of waiters, and a first-in, first-out queue puts the other writer last. So the *task* is deferred, and parked if it is
  durable. Input is held only while the entry already has 2 MiB, and held input is drained 1 MiB per turn.
- Handoffs have a separate allowance of 1 MiB per turn, so that requests and a burst's move cannot starve each other.

Simulated, with 60 kB xattrs and servers that receive at 1 Gbit/s (`WorkBoundsTest`; the simulator reads at most 64
messages per turn, which flatters the first column):

| Load | Without the limits: largest entry, longest write of another client | With them |
| --- | --- | --- |
| 800 renames at once | 3.9 MB, 312 ms | 1.08 MB, 66 ms |
| Move of 700 inodes in one slot | 42 MB, 246 ms | 0.64 MB, 10 ms |
| 100 renames released by one unlock | 6.0 MB | 1.08 MB |
| 150 `setxattr` calls held during a failover | 9.0 MB | 1.08 MB |

The random simulations draw budgets down to one byte and assert the entry size. They found three livelocks:

1. Retransmissions of deferred grant requests were queued again, faster than the queue drained. It now drops duplicates.
2. The grant cache evicted the prefix of a deep path while its task was deferred. It now keeps its reserve meanwhile.
3. Not caused by deferral: a gather was dropped at its first timeout once wait-die had restarted its task. That resumed the
   task, whose revocations then overtook the grants of the older transaction forever.

Two more failures were my own mistakes. Pacing fragments by the replication window limited a link with a tiny window to
100 kB/s, on which the answers to retransmitted probes never drained; fragments now have their own limit. That collapse is
still possible on a link that cannot carry one answer per longest retransmission interval. And held input expired while
its shard was draining it one turn at a time; it now expires only without a serving majority.

Twenty publishers in one directory, and then their twenty concurrent `mkdir` calls, exceeded the linearizability
checker's search. Each now has a directory that exists beforehand. One further inconclusive run, with five calls of unknown
outcome, needed [changes to the search](linearizability-checker.md#writes-with-an-unknown-outcome).

## 3. A handoff may divide a slot

Millions of inodes in one slot are ordinary: `link` from a temporary name, `mkdir tmp; mv tmp out-N`, and the forwarding
records of `create tmp; mv tmp out-N`.

| Option | Why not, or why |
| --- | --- |
| Put a separate inode under another slot | Handles and references name the present keys, and existing slots would stay large. |
| Stream one slot in several messages | Its writers wait for the whole transfer, and one shard must hold all of it. |
| Own inodes by key, and entries by their slot | Ownership would no longer follow key order, which fsck, scans and the balancer assume. |
| **Boundaries between any two 64-bit hashes or inode keys** | Chosen. Only directory segments had to change, from 32-bit to 64-bit hashes. |

Names with equal 64-bit hashes stay together, because the hash is the readdir cookie. XXH3 has no seed here, so they can be
constructed at will, and a directory now refuses the 17th with `ENOSPC`. Locks count toward that, or concurrent links
would pass the limit. The check reads two neighbors in the leaf that the lookup has just visited.

Three more parts of a handoff had no bound. Directory times and retry records now shorten the range. The retry records of
one anchor cannot be divided by key, so the completed ones are copied ahead of the handoff. The grants that an exporter keeps
of its cursor's ancestors copied a whole slot, and are now four per slot.

The sharer sets of absent names with one 64-bit hash were [bounded later](bug-colliding-grants-accumulate.md).

## 4. Scans in slices

The scan of the retry table that starts an export visits 65,536 records per turn, which is 2 ms at the 30 ns per record of
[full-size.md](full-size.md). The first handoff waits for it, as before, but requests no longer do. A permanent index would cost
every mutation. Held messages are indexed by key, and table sweeps stop at 256 KiB.

## 5. Messages of any size

Entries and handoffs that release 0.1 has logged must still be shipped, as an `Append`, a snapshot chunk or a channel batch.
One layer below all three sends a message above 1 MiB in fragments, with flow control. Three protocol changes would have
let heartbeats overtake the transfer. Instead a backup does not count the time between two fragments as silence.

Both stuck clusters above opened with this build, in 3 s and 8 s on a loaded machine, and passed fsck. Their directories
take 0.9 and 1.6 GB, so `OversizedEntryTest` repeats the cases at a smaller scale.
