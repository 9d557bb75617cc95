# Snapshots: eras, versions in the slot, and frozen objects

## Problem

The trash does not cover an overwrite, and a backup has no contents. [The cut of a backup](consistent-snapshot.md) is volatile: it ends at a failover, and its old values do not move with a range.
A snapshot must last for months, and may add nothing noticeable to a burst of creates.

Only the chosen options below were built. The others were rejected on paper.

## The cut

Each shard logs its **era**, the highest snapshot number that it has seen, and every message between shards carries it. An operation belongs to the era of its decision, which its redo carries to the locked records.
As for a backup, a shard holds its replies until all have cut. The owner of the catalog record coordinates, so a schedule needs no other process.

A move of the catalog can leave two coordinators. With one hold per number, a shard that the first had released would confirm to the second, which had heard of a later primary of another shard.
So a shard confirms only to the attempt that has released it. `spec/snapshot.pml` fails without that check, and without each of six other safeguards.

A deletion needs no broadcast. A number counts as retained until a poll of the catalog lacks it, so a shard keeps too much, never too little. Each read checks the catalog through a grant.

## Old values

| How a snapshot knows that a name is new | Outcome |
| --- | --- |
| A row for "absent" at each create | A second insertion per create, and no recent slot could be deferred in a handoff. |
| The ctime | Clocks step back, and a settlement keeps the ctime. |
| The era, as a stamp before the value | Chosen. It travels with the value, also in a deferred entry. A backup strips it. |

The replaced value goes into a table of its own, at the record's key with a suffix. The key of an inode is padded to the size of a link's: otherwise a range boundary at a link record could fall between an inode and its versions.

| A directory's earlier times | Outcome |
| --- | --- |
| Rows in the slots of the changed entries | A `stat` would pass over every changed subdirectory. |
| Rows beside the time | Each path of a handoff would have to copy and erase them. |
| In the time's own value, as a step function of the era | Chosen. Handoffs merge it pointwise, and a late redo raises all later steps. Each create copies about 12 bytes per snapshot in which its directory has changed. |

Inode numbers differ in a snapshot, because `cp` refuses to copy a file onto itself. A handle's tag covers that number, so the handle of a current file opens none of its versions.

## Contents

While a file has a writer, only its object knows the size.

| Option | Outcome |
| --- | --- |
| Copy every file that is open for writing at its next write | Copies each growing log once per snapshot. It remains the fallback for a crashed mount. |
| Record the sizes after the cut | A write after the cut would be in the snapshot, and an earlier `mkdir` would not. |
| Recall all capabilities | Drops every writable mapping each hour, and can lose a direct read into one. |
| Mounts delay changes, settle, and keep their capabilities | Chosen. Each open file costs a settlement, and one request before its next write. |

The inode itself says whether its size is exact (`Writer::is_settled`), so no answer depends on the settlement: a mount that fails to settle only causes a copy.
A first phase waits for unresponsive mounts while the others still write. A mount declares itself idle only in a cluster with snapshots, because its next write then costs two commits.

Versions stay behind when a file is renamed, so the inode lists its frozen generations. One step after each operation adds to that list whenever the old record needs a version; no single operation knows of it.

A file that is open in a deleted snapshot would read bytes that are overwritten in place. A lease would make that depend on clocks, so each read is followed by a `stat` of its handle.

## What the tests found

- The random test stalled on seed 19. Held replies count as pending bytes, these had suspended the shard, and a suspended shard runs no timer, so the hold never expired. The cut of a backup had the same bug. A suspension now ends every hold.
- After that, seeds 1 to 180 passed, and 1 to 160 again with the pause of the mounts. 120 seeds of the model of contents passed.
- Two mounts ran fsx, fsstress and appends to one log for 35 s, during 20 snapshots. fsx found nothing, the 14 remaining snapshots read the same afterwards, and the log was never copied.
- A wrong guess in a test: `cp -a` replaces a destination that has hard links, also on a local file system.

## Costs

See [the manual](../docs/snapshots.md#costs). Without a snapshot, the check of the path and the step after the operation take 165 of the 24,600 instructions of a create (callgrind, `-O1`); the other added branches were not counted apart.

The goal for 24 snapshots was at most 10% more CPU time. **The state machine misses it** in directories that have changed before every snapshot: a create takes 50% longer. The guess was 100 ns for copying the earlier times.
Each such create rewrites and compares a value of about 300 bytes, and a tenth of the benchmark's creates are the first of their era in their directory, which decodes all steps. Appending a step without that decoding gained nothing beyond the noise (the benchmark's CPU time per turn with snapshots: 1.36 to 1.39 ms before, 1.37 to 1.43 ms after, on a busier machine), so it was dropped. The next step is to keep the earlier times in a second row that only those first creates touch.
Callgrind (release preset, `shard_benchmark`, 96,000 creates) then showed 14,190 instructions per create on the primary without a snapshot, and 20,080 with 24. Of the difference, 2,740 were two searches for a delta of that value, for the redo and the undo, and 1,900 the pruning in those first creates.
The undo of a value under 1 KiB is now a copy, which saves 1,360, and two reserved vectors save about 140. That leaves 18,580, or 31% more. The times in the manual precede this change.
A burst into new directories has no earlier times, but its CPU time was not measured, nor was that of a whole server.

## Not built

- `.snapshots` in the root of a mount of a subtree. The servers do not know that root.
- Fencing, at the cut, of a write that has stalled in the storage beyond its session's timeout. [The first reader does that](bug-stalled-write-changes-snapshot.md).
- The deletion of the newer generations of a removed file while a snapshot needs an older one.
- A repair that keeps snapshots. Its writes save no versions.
