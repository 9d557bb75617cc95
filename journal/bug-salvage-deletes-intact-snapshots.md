# A salvage deleted snapshots that the loss had not touched (open)

Found by a model that compared the manual with the code.

**Symptom.** A salvage of one shard deleted every snapshot of the cluster, even if the surviving replica lacked only its last writes.

**Cause.** A repair saves no versions, so it erased them all.

**Fix.** A salvage keeps the snapshots if all of this holds:

| Condition | Otherwise |
| --- | --- |
| The shard with the catalog has never been salvaged, and the salvage is not for a conflict | A deletion can be lost without a trace |
| All shards have the same era, and retain each listed snapshot; none is pending | A cut or a deletion is among the lost writes |
| Each range has one owner, and each lock its transaction | Versions were lost with a handoff, or a write from before the cut |
| No handoff, deferred entry or redo is in flight | The repair would deliver it without versions |
| The repair of the tree changes no inode, name or link | The snapshots would see that change |

The lost writes then all follow the last cut. If a condition fails, the repair first marks the versions as unneeded on every shard, so that its repetition cannot decide otherwise.
`fsck --settle` keeps the copies of objects that kept snapshots read.

**What failed.** The first version lacked the first condition, and took the shards' agreement as proof that no deletion was lost. A model that tried to break it rolled back all shards of three servers: they agreed,
and the revived snapshot served contents that had been overwritten in place. The random test had rolled back only half of the servers, and compared no contents.

| Rejected | Why |
| --- | --- |
| Keeping each snapshot that passes `fsck` | That checks only the structure. A snapshot without the files of a lost range is still one tree. |
| Saving versions in the repair | Not built. Each repaired inode would also need its frozen objects, and each delivered redo its era and its directory's earlier times. A mistake there gives wrong contents silently. |

**What remains.** A loss on the catalog's shard, which is usual with three servers, or one that includes a move, or a rename or link across shards, deletes all snapshots, and `fsck --repair` without a salvage refuses while one exists.

**Cost.** Up to two more reads per shard. The shards free the versions of deleted snapshots after the thaw.

**Tests.** `SalvageSnapshotTest`, `KeptSnapshotTest`. `KeepsSnapshotAfterLostRenameAcrossShards` is expected to fail.
