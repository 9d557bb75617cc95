# After a correction of the clocks, a change keeps a directory's mtime (open)

Found by a model that read the code during the work on [wrong clocks](wrong-clocks.md).

**Symptom.** Most servers' clocks had run ahead and were corrected. A create in a directory that spans shards then left its mtime unchanged.

**Cause.** The mtime is the maximum of the shards' parts. One part was in the future, and another shard's change got an earlier time.

**Attempt, reverted.** Every change of an entry is dated after the ctime in the directory's inode, so a read that gathered a future time stored it there. That corrected
the mtime, but [made each `stat` after a change a write](bug-future-time-stat-stalls.md), which was worse.

**Second attempt, reverted.** A read that found a future maximum added a hash of the other parts, below 1 ms. Each change then altered the mtime without a write. But a move that merges two parts keeps
only their maximum, so the times fell without any change, which the manual rules out. Any function of the lower parts has that fault.

**Tests.** `CorrectedClockTest.CreateChangesMtimeOfDividedDirectory`, which is expected to fail; `MergeOfDividedDirectoryKeepsItsMtime`.
