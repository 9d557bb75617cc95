# A mount that paused in a merge blocked other mounts' writes

Found by a model that tested the mount. No release had it.

**Symptom.** A mount without passthrough was stopped while it [wrote back](mount-page-writeback.md) an array of small numbers. Another mount's `pwrite` to that range, and its `stat` of the file, were still blocked after 35 s.

**Cause.** The `pwrite` waited for the merge's lock of the pages without a timeout, and held the mutexes of the file's cache meanwhile.

**Fix.** The [merge and its lock are gone](bug-merged-writeback-undoes-write.md). The write waits only for the timeout of its recall.

**Tests.** `MountPageWritebackTest.WritesCompleteAndAreKeptDuringPausedWriteback`.
