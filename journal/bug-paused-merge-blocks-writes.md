# A mount that pauses in a merge blocks other mounts' writes (open)

Found by a model that tested the mount. No release had it.

**Symptom.** A mount without passthrough was stopped while it [wrote back](mount-page-writeback.md) an array of small numbers. Another mount's `pwrite` to that range, and its `stat` of the file, were still blocked after 35 s.

**Cause.** `RemotePages::run_range_change` waits for the lock of the pages without a timeout, and holds the mutexes of the file's cache meanwhile.

**Attempt.** 511a925 removed the merge and its lock, and was reverted. On NFS in an emulated guest, an `msync` of 4 MiB of random bytes took over 200 s instead of 0.2 s, and one of 16 KiB of counters 9.7 s ([all costs](bug-merged-writeback-undoes-write.md)).

**Why it is open.** With a timeout alone, the resumed merge would undo the write that went ahead.

**Tests.** `MountPageWritebackTest.WriteCompletesDuringPausedMerge` expects the failure. It holds the lock in place of the paused mount.
