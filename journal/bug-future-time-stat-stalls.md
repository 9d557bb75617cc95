# A stat of a directory with a future time stalls

Found by a model that tested the attempted fix of [an unchanged mtime](bug-corrected-clock-keeps-directory-mtime.md). No release had this bug.

**Symptom.** After a correction of the clocks, 3,000 stats of a renamed directory that spans shards took up to 9.5 s instead of 0.1 s, and creates in it waited 5 s.
A `stat` also timed out while a shard was down that had only cached the directory.

**Cause.** The read stored the future time in the inode. That write revoked the directory's grants, and each reader that moved to the inode gathered and wrote again.

**Fix.** The attempt is reverted, so a `stat` never writes. One writer per directory would end the stalls, but would still need every shard that has a grant.

**Test.** `CorrectedClockTest.StatDoesNotNeedAShardThatHasOnlyCachedTheDirectory`.
