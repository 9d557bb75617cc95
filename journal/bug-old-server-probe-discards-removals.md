# A failover to release 0.2 discarded removals that upgraded servers had kept

Found by a model that tested the fixes of `rm` and the trash.

**Symptom.** During a rolling upgrade, a server of release 0.2 served a shard for 40 s. The removals below a directory that only they kept were lost.

**Cause.** Release 0.2 answers the unknown `QueryKind::kTrashEntry` with no entry, which meant that the directory holds no removal.

**Fix.** The meaning is inverted: a blank entry proves the absence, and an empty answer keeps the directory.

**Cost.** A removed directory only expires, and is not evicted, while release 0.2 serves its contents.

**Test.** `TrashUpgradeTest.ProbeReplyOfOldReleaseKeepsDirectory`.

**Since 0.4.** `ProbeReplyOfOldReleaseKeepsDirectory` was removed in 1f48e1f4, when [the code for old programs was deleted](no-mixed-versions.md).
