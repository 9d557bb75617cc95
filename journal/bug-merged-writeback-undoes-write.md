# A merged write-back undoes writes that take no page lock (open)

Found by a model that tested the mount.

**Symptom.** Without passthrough, a [write-back](mount-page-writeback.md) with over two runs of changes undid locked, synced writes between those runs:
167 of 18,856 stores of a mount with passthrough, and 253 of 56,708 `pwrite` calls of a mount of 0.2. Two runs in one aligned 64-bit word are merged too, and a merge covers whole words.

**Cause.** To save requests, the mount reads, merges and writes the whole span under a lock of its pages. Those two writers never take that lock.

**Attempt.** 511a925 removed the merge and wrote each run separately. That fixed this bug and [the wait for a paused merge](bug-paused-merge-blocks-writes.md), but it [tore aligned words](bug-writeback-tears-aligned-word.md), and it was too slow. So it was reverted.
One `msync` each, with a low optimisation level, and for NFS in an emulated guest:

| Storage | Change | Whole spans | One write per run |
| --- | --- | --- | --- |
| Local | 16 MiB, every byte | 0.10 s | 0.12 s |
| Local | 16 MiB, random bytes over zeros (16 runs per page) | 0.12 s | 0.22 s |
| Local | 16 MiB, one byte of each 64-bit counter (512 runs per page) | 0.12 s | 2.8 s |
| NFS | 4 MiB, random bytes | 0.21 s | Unfinished after 200 s |
| NFS | 4 MiB, counters | 0.20 s | About 40 minutes, extrapolated from 9.7 s for 16 KiB |

The NFS figures for whole spans are of a build before that commit. Stores through a mapping of the object could serve local storage, but not NFS. That was not built.

**Tests.** `MountPageWritebackTest.WritebackKeepsConcurrentWriteBetweenItsChanges` expects the failure.
