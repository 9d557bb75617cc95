# A write-back that waited behind another file's undid a later write

Found by a model that tested [the removal of the merge](bug-merged-writeback-undoes-write.md), which made write-backs to network storage slow enough for it.

**Symptom.** Without passthrough, a mount had a store to one file, and was in a long `msync` of another. A second mount overwrote that store and synced. After 22 s the store had replaced the write.

**Cause.** The kernel sends at most 256 background requests, and queues the rest. The write-back for the [recall](mount-page-writeback.md) waited there. Only write-backs of the same file counted as [progress](bug-slow-writeback-undoes-write.md), so the recall timed out.

**Fix.** While 128 or more write-backs are running, each counts as progress for every file that is being recalled. Below that it does not, so a recall that is blocked for another reason ends, but [only after 10 s without such congestion](bug-unrelated-msync-prolongs-stall.md).

**Cost.** Another mount's change can wait for the queued write-backs of other files.

**Test.** `PageTokensTest.WritebackOfOtherFileIsProgressOnlyDuringCongestion`.

**Since 0.4.** `WritebackOfOtherFileIsProgressOnlyDuringCongestion` was removed in a7e993fe, when [write capabilities](mount-capabilities.md) replaced the path of file contents.
