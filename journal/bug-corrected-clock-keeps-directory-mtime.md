# After a correction of the clocks, a change kept a directory's mtime (open)

Found by a model that read the code during the work on [wrong clocks](wrong-clocks.md).

**Symptom.** Most servers' clocks had run ahead and were corrected. A create in a directory that spans shards then left its mtime unchanged.

**Cause.** The mtime is the maximum of the shards' parts. One part was in the future, and another shard's change got an earlier time.

**Attempt, reverted.** Every change of an entry is dated after the ctime in the directory's inode, so a read that gathered a future time stored it there. That corrected
the mtime, but [made each `stat` after a change a write](bug-future-time-stat-stalls.md), which was worse.

**Second attempt, reverted.** A read that found a future maximum added a hash of the other parts, below 1 ms. Each change then altered the mtime without a write. But a move that merges two parts keeps
only their maximum, so the times fell without any change, which the manual rules out. Any function of the lower parts has that fault.

**Considered, not built.**

| Option | Why not |
| --- | --- |
| Order the parts by (clock generation, time), where a step back starts a generation | A shard steps back only if its own hybrid clock was ahead, and only when it next issues a time. Until the generation has spread, a change on another shard still loses. If the directory's inode is in the future, every change is dated after its ctime, so the parts hide each other within one generation too. |
| Ignore future parts when reading | The mtime returns to a value that it had before the last change, so a cache that holds that value misses the change. |
| Overwrite the future part | The ctime would fall, by which mounts order replies, and an explicit mtime would supersede later changes. |

**Fix.** A part has a second, optional time. The first `stat` that finds the part of a divided directory over 2 s in the future sets it to the shard's current time,
changes advance it, and moves merge it by maximum. It determines the mtime until a `stat` finds the first time in the past; the first still determines the ctime.
That write is to one record of the shard that holds the part: no inode, lock or grant is involved, and a create reads and writes the same 8 bytes as before.

**What that missed.** `RandomBackupTest` failed in 16 of 200 seeds: its new cluster's clock is behind the backup, so a `stat` changed restored mtimes. Generations fit here:
a part counts the restores since its last change, no `stat` corrects such a part, and one with fewer restores wins a merge. Also, a move could merge two parts before any `stat` had seen them. The importer now marks the result for correction.

**Consequences.** The mtime goes back once, and moves forward without a change when the clocks reach the first time. That also undoes a correction by clocks that were behind.
While the inode's own ctime is in the future, the mtime is the time of the first `stat` after a change.

**Tests.** `CorrectedClockTest`.
