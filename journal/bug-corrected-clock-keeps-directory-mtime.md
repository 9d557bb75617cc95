# After a correction of the clocks, a change keeps a directory's mtime

Found by reading, during the work on [wrong clocks](wrong-clocks.md).

**Symptom.** Most servers' clocks had run ahead and were corrected. A create in a directory that spans shards then left its mtime unchanged.

**Cause.** The mtime is the maximum of the shards' parts. One part was in the future, and another shard's change got an earlier time.

**Fix.** Every change of an entry is dated after the ctime in the directory's inode. A read that gathers a later time which is in the future now stores that
time in the inode, and reports it. It adds 1 ns if a lower part shows a change since the last such write; always adding it made a restore change mtimes. So each later change exceeds every reported time. Readers that have shared a gather share one write.

**Cost.** Only while such a directory's time is in the future: the first `stat` after a change takes a commit and revokes the directory's grants, so it also needs
the shards that have cached the directory. Those of a renamed directory lock its entry, and are serial. The mtime can rise once without a change.

**Tests.** `CorrectedClockTest`.
