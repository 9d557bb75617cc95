# A merged write-back undid other mounts' writes

Found by two models that tested the mount. Release 0.2 wrote back whole pages, which [undid more](bug-dirty-page-undoes-remote-write.md).

**Symptom.** Without passthrough, a [write-back](mount-page-writeback.md) with over two runs of changes undid locked, synced writes between those runs:
167 of 18,856 stores of a mount with passthrough, and 253 of 56,708 `pwrite` calls of a mount of 0.2. It also undid a current mount's `pwrite` that had seen no token,
because it had waited for the cluster since, or because a truncation had released the token.

**Cause.** To save requests, the mount read, merged and wrote the whole span under a lock of its pages. None of those writers took that lock, and the first two cannot.

**Fix.** The merge and its locks are gone. `FileObject::write_ranges` changes no byte between the runs.

- On local storage, it stores them through a mapping of the object, with a compare-and-swap for each partly changed word. A SIGBUS, or the [expiry of the descriptor](bug-paused-write-outlasts-lock.md),
  replaces that mapping by anonymous memory. Then one write per run follows, which reports the storage's error or waits for the lease.
- On NFS each run is one request, and 64 of them are in flight together. Without an AIO context they are sequential, as on the other network file systems.

**Cost.** A WRITE of NFS has one contiguous range, so no exact write-back needs fewer requests than it has runs. With `O_DIRECT`, the server also syncs each.
Each 64 of them add a GETATTR. The times are those of one `msync` in an emulated guest on a loaded machine, which completed 190 to 1,300 of them per second.

| Change | WRITE requests with the merge | Now | Time with the merge | Now |
| --- | --- | --- | --- | --- |
| 4 MiB, random bytes over zeros (16 runs per page) | 11 | About 16,400 | 0.21 s | 65 s |
| 512 KiB, one byte of each 64-bit counter (512 runs per page) | Not measured | 65,536 | Not measured | 353 s |
| 4 MiB of such counters | 10 | 524,288, by calculation | 0.20 s | Not measured |

Meanwhile the session and the program's lock remained, and another mount could `stat` and read the file. Its changes of the file [wait for the write-back](bug-slow-writeback-undoes-write.md),
and calls for that file on the same mount can wait too.
On a network file system, separate writes also [tear an aligned word](bug-writeback-tears-aligned-word.md).

**Tests.** `MountWritebackRaceTest.WritebackKeepsConcurrentWriteBetweenItsChanges`, `MountPageWritebackTest.WritesCompleteAndAreKeptDuringPausedWriteback`, `PausedWritebackDoesNotOverwriteTheNextHolder`, and `ScatteredWriteTest`.
