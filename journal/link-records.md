# Link records

**Problem.** An inode did not know its names. Up to eight *entry hints* stood in for them, written by some links and renames and not by others. Four patches later a confined key's handle
still failed while its file was inside ([bug](bug-confined-handle-stale-after-unlink.md)), the field also held a trash id, and neither a quota nor a trash could lead from an inode to its directories.

## Where a name is stored

| Option | Result |
| --- | --- |
| A list in the inode | Each link would copy it: 4 MB at 65,000 names. Not built. |
| One record per name, keyed by the parent's inode number and the name (the first sketch) | An inode also becomes separate through a handle, when a mount registers it, and that call does not know the parent. Not built. |
| Keyed by the entry's key | Up to 629 bytes, and a key has 512. A hash of it must resist collisions, or needs probing. Not built. |
| **Keyed by a counter in the inode, which the entry stores** | The key grows by 8 bytes, and a rename rewrites one record. An entry without an id shows by itself that it is old. |

The first link lives inside the inode. Renamed directories and registered or retained files, which are most separate inodes, therefore need no record, and the step that separates an inode reads nothing more.
A file that was published by `link` and `unlink` keeps one record of about 50 bytes.

The id cannot be the ctime that a `Reference` already had: each run of a transaction draws a new time, so it would need another key than the one that it had locked.

The records are ordinary ones. Writing them as a side effect of the inode's write would save a lookup, but a handoff could then not divide them.

## Cost

`hard-links` at 100,000 operations/s with one burst, 16 simulated servers, profile `data-center`, seeds 1 to 3:

| | 0.3 | With links |
| --- | --- | --- |
| Log entries | 138,375; 137,696; 138,050 | 138,220; 137,792; 137,727 |
| Packets per operation in the burst | 7.215; 7.206; 7.200 | 7.202; 7.200; 7.196 |
| Median `link`, ms | 2.82; 2.83; 2.83 | 2.85; 2.83; 2.83 |
| Onset p99.9, ms | 7.30; 7.74; 7.94 | 7.14; 7.52; 7.01 |

Locks and moves of transactions are equal too. The simulator charges for turns, messages and bytes, not for lookups. The create of an inline file runs no new code.

## From a link to its directory

An inline file has no room for its parent's address, unless every create pays for it. But a directory's inode stays in the slot from which its placement derives, so a probe scans that slot.
The answer is only a hint, which a grant confirms, and each shard caches it.

- Moving the transaction to the slot was rejected: it would finish there, so the file's shard would never learn the address.
- Beyond 32 levels a placement does not name the slot. A record that locates such a directory cannot be written by `mkdir`, whose runs draw different inode numbers and so different keys.
  Storing the address in each deep link needed a second migration pass. The probe instead pages through the subtree at level 32, which is slow only if that is large.

## The migration

A walk of the tree misses a directory that is renamed behind it. A scan by each shard misses a range that moves to a shard that has finished. One cursor over the key space has neither fault, and
needs one pass, because every operation that moves an old name records it. It handles 2,048 entries or 64 old names per round trip.

A transaction that 0.3 has decided can still write an old name after the cursor has passed its key. It holds the lock of that key, so the scan lists the locked keys too.

The first version stalled for minutes under the simulator's smallest client limits: a shard's own requests were refused silently, and repeated together after 4 s. A refusal is now answered.

After a salvage, a shard can be older than the cursor. The repair then restarts an unfinished migration, and records the names itself after a finished one.
