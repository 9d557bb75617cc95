# Before Linux 6.16, an unlock or a recall misses write-backs that the kernel has queued (open)

Found by a model that tested the mount, on Linux 6.1 and 6.12, with local storage and NFS. Release 0.2 was not run.

**Symptom.** Without passthrough, `msync` or `sync_file_range` had started the write-back of 900 to 3,000 pages that were not adjacent. After an unlock, the next holder on another mount read old bytes,
and a store of the previous holder then overwrote its synced write. Without locks, a store overwrote a later `pwrite` in 4 of 4 runs. With 200 pages it did not.

**Cause (by the source and that threshold).** These kernels mark a page as clean when its write-back begins, so an invalidation does not wait for it. The mount therefore waits for the requests that it can read.
Those beyond `max_background`, which is 256, are in `fuse_conn::bg_queue`, and the mount's marker overtakes them.

**Why it is open.** No fix was built. Two were considered:

- Waiting until few write-backs are running has no bound while any program keeps storing, so unlocks and other mounts' writes could hang.
- A `max_background` of 65,535 only raises the threshold, is capped for other users than root, and needs a queue in the mount, because each running request has a thread.

An `msync` or `fsync` that has returned before the unlock leaves nothing in that queue.

**Test.** None: it needs an older kernel.
