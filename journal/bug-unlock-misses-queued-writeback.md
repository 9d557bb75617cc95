# Before Linux 6.16, an unlock or a recall missed write-backs that the kernel had queued

Found by a model that tested the mount, on Linux 6.1 and 6.12, with local storage and NFS. Release 0.2 was not run.

**Symptom.** Without passthrough, `msync` or `sync_file_range` had started the write-back of 900 to 3,000 pages that were not adjacent. After an unlock, the next holder on another mount read old bytes,
and a store of the previous holder then overwrote its synced write. Without locks, a store overwrote a later `pwrite` in 4 of 4 runs. With 200 pages it did not.

**Cause.** These kernels mark a page as clean when its write-back begins, so an invalidation does not wait for it. The mount therefore waited for the requests that it could read.
Those beyond `max_background`, which is 256, are in `fuse_conn::bg_queue`, and the mount's marker overtakes them.

**Release 0.3** repeated the marker until fewer than 128 write-backs were active during one round. That wait included the write-backs of other files, and it missed some
while readahead and releases held over 128 slots.

**Release 0.4** counts every request that can be a background request, and repeats the marker until one round has seen fewer than the kernel's limit: the queue was then empty. Other files can keep it full,
so the mount also opens and closes the file. That release passes through the same queue, and ends the wait. A `close` or `fsync` can hold write-backs in a third queue (`fuse_set_nowrite`), so on these kernels a handover drops pages under the inode lock.

**Test.** `MountPageWritebackTest.NextLockHolderReadsQueuedWritebacks` can fail only before Linux 6.16. In a guest with 6.1, it failed before this change and passed after it, once the guest had a limit of 16 requests and a larger share of dirty pages for FUSE. With the defaults it passed on both.
