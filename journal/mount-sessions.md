# Sessions, locks and the deletion of file contents

## Problem

A mount needs three things that the library does not: locks that outlive a failover but not their holder, unlinked files that stay usable
while open, and the deletion of contents after any crash. None may slow a create, stat or unlink of a cluster without mounts, and a short
open must write nothing.

## Where the state lives

Registrations and locks are an optional field of the inode record. New tables would have needed their own export, import, locking and fsck
code; a field needs none. The cost is that each lock call rewrites the record, hence the limit of 4,096 locks.

The session table is a header and 32 buckets in one slot. One record would be simpler, but each renewal would log every session.
No namespace operation reads the table. A lock call does not either: after a conflict, the mount asks whether the holder's session has ended, and
only then runs a transaction that reads the inode first and the table last. In the other order, a shard that is down would keep a bucket locked and
stop its renewals.

Renewals expire other sessions, so servers need no timer. The table's clock advances by at most a quarter of the timeout per renewal. Otherwise the first mount to
come back after an outage would expire all others.

## When an unlinked file may be deleted

| Option | Outcome |
| --- | --- |
| Register every open | Two commits per open. Rejected. |
| Wait a fixed time after the unlink | Loses a slow mount's open file. Rejected. |
| Compare the unlink's hybrid time with each session's last renewal | Reads do not log the hybrid clock, and a client's step is bounded, so this depends on clocks. Rejected. |
| A grace period in sequence numbers | Chosen. |

The reclaiming mount lists the orphans, reads the table's sequence number, and waits until every session has acknowledged a later one. A mount
acknowledges a number only after registering the open files that it has not seen linked since. An orphan that is then listed again without a registration is open nowhere.
With the wait removed, a scripted test fails, and so does the second seed of the random test.

The orphans themselves are the deletion queue. A separate queue would make each unlink a two-shard transaction, or need its own migration.
The price is a paced scan of all separate inodes, which will be slow in a cluster with very many hard links. That case is not measured.

## Wrong guesses

- Publishing `max(size, end of my writes)` looked sufficient. If another mount truncates between the write and its publication, the size stays too large
  for good. Now each publication is followed by a comparison with the object, and repeated if they differ.
- A missing object first read as zeros, because the library can size a file that has none. That would hide a lost object, so the inode counts
  its publications, and a missing object of a published file is EIO.
- A lock owner named only by its session lets the asynchronous release of a closed file remove the lock of the next open. Registrations carry an open id.
- A close took the file's call lock to see whether its process held a lock. During an outage the registration thread holds that lock, so a child
  process that had inherited the descriptor blocked in `exec`. The test with a stopped mount could not show this; the one with discarded packets did.

## Not built

A mount with a confined key. It could end other tenants' sessions or stall reclamation, it cannot prove that an unlinked file was in its subtree, and it reads
the whole data directory. Real isolation needs a session table, an orphan list and a data directory per tenant, which changes the disk format.
`--subtree` covers the other need, to show a host's users one project.

Blocked locks poll, as in NFSv4.0. A queue on the server would give fairness and deadlock detection, but it would make a server wait for a client.

## Intervals in 0.4

A mount renews its **session** every eighth of the timeout, and at least every 4 s. A file that stays open for longer than that, or is locked, is **registered** in its
inode; a shorter open for reading writes nothing. Registrations and locks move and fail over with the inode. Beyond 256 mounts, sessions
are divided among 127 further partitions, which the balancer spreads like any other load.

A new call can overtake them, and there is no EDEADLK. A failover, a move or the expiry of the holder sends no notification, so the first waiter also
asks once a second, and later ones less often, down to every 30 s.

In an outage, `statfs` of a mount point without a known quota waits 2 s at most.
