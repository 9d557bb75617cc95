# A merged write-back undid other mounts' writes, and blocked them during a pause

Found by a model that tested the mount. No release had it.

**Symptom.** Without passthrough, a [write-back](mount-page-writeback.md) with over two runs of changes undid locked, synced writes between those runs:
167 of 18,856 stores of a mount with passthrough, and 253 of 56,708 `pwrite` calls of a mount of 0.2. A mount that paused in such a write-back blocked other mounts' `write` and `stat` until it resumed.

**Cause.** To save requests, the mount read, merged and wrote the whole span under a lock of its pages. Those two writers never take that lock, and the others waited for it without a timeout.

**Fix.** The merge and its locks are gone. `FileObject::write_ranges` writes each run separately, and no other byte.

**Cost.** One `pwrite` per run. An `msync` of 16 MiB on local storage, in one measurement with a low optimisation level:

| Change | With the merge | Without |
| --- | --- | --- |
| Every byte | 0.10 s | 0.12 s |
| Random bytes over zeros (16 runs per page) | 0.12 s | 0.22 s |
| One byte of each 64-bit counter (512 runs per page) | 0.12 s | 2.8 s |

On NFS each run is a request, which was not measured but must cost far more. A recall [waits for a slow write-back](bug-slow-writeback-undoes-write.md).

**Tests.** `MountPageWritebackTest.WritebackKeepsConcurrentWriteBetweenItsChanges` and `WritebackOfManyRangesIsComplete`. The pause has no test, because no such lock remains.
