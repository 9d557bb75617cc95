# A stalled write can enter a snapshot (open)

**Fixed for every snapshot file that has been accessed once.**

**Symptom.** A write stalls in the storage beyond its mount's session timeout, and a snapshot is taken meanwhile. A file of the snapshot read `old`, and later `new`. A stalled append changed its size.

**Cause.** The snapshot shares the generation that the expired holder has open, and [the storage cannot be fenced](write-capabilities.md).

| Option | Outcome |
| --- | --- |
| `create` waits until a mount has taken over each file of an ended session | The only complete one. Nothing lists those files, so each expiry would delay all snapshots by a scan of the whole namespace, and expiries that are more frequent than that scan would prevent them. So would a cluster without a running mount, or one copy that does not fit. A paused mount would lose its dirty pages. Rejected on paper. |
| A reader compares the object's mtime with the inode's | The snapshot's file would become unreadable, also if the write had preceded the cut. Rejected on paper. |
| A reader renames a copy over the object | A holder that resumes would append to the unlinked file. Rejected on paper. |
| The snapshot reads a copy of its own, which its first reader makes | Chosen. A crash costs nothing unless that file is read in a snapshot. |

**Fix.** If the snapshot's inode has an unsettled writer or needs fencing, a mount reads `INODE.SALT.generations/G.snapshot.V.S`, and creates it first if necessary. `link` decides between two mounts.
All snapshots with the content version `V` share one copy (`S` is 0): a resumption and a settlement both raise it. An unsettled writer changes the object without either, so then `S` is the snapshot's number.
The copy gets its name only if the snapshot still exists after the copying, because its deletion permits writes in place. The reclaimer deletes it with generation `G`.

**Cost.** The first `open` of such a file waits for the copy, as does a `stat` if it has an unsettled writer. That needs space and a writable data directory, so `MountTakeoverCopyTest.SnapshotOfACrashedWritersFileIsReadableWithoutSpace` is expected to fail.

**What remains.** A write that ends between `create` and that first access is in the snapshot, although the file has lacked it after `create`. It had begun before `create` returned, and the snapshot never shows two states.
No component runs when that write ends, so the earlier bytes survive only in a copy that precedes the return of `create`: the first option.

**Tests.** `MountStalledWriteTest.StalledWriteDoesNotChangeASnapshot`, `SnapshotContentsTest.StalledWriteChangesNeitherContentsNorSize` and `LaterSnapshotDoesNotShareAnOutdatedCopy`. `StalledWriteDoesNotEnterAnUnreadSnapshot` is expected to fail.
