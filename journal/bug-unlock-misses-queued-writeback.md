# Before Linux 6.16, an unlock or a recall missed write-backs that the kernel had queued

Found by a model that tested the mount, on Linux 6.1 and 6.12, with local storage and NFS. Release 0.2 was not run.

**Symptom.** Without passthrough, `msync` or `sync_file_range` had started the write-back of 900 to 3,000 pages that were not adjacent. After an unlock, the next holder on another mount read old bytes,
and a store of the previous holder then overwrote its synced write. Without locks, a store overwrote a later `pwrite` in 4 of 4 runs. With 200 pages it did not.

**Cause.** These kernels mark a page as clean when its write-back begins, so an invalidation does not wait for it. The mount therefore waited for the requests that it could read.
Those beyond `max_background`, which is 256, are in `fuse_conn::bg_queue`, and the mount's marker overtakes them.

**Fix.** On these kernels, an invalidation of pages that have baselines repeats the marker until fewer than 128 write-backs were active during one round (`WritebackBacklog`).
Other programs can keep the queue full. It is first in, first out and has at most one write-back per page, so the wait also ends after as many write-backs as the mount has baselines.
A `max_background` of 65,535 was rejected: it only raises the threshold, is capped for other users than root, and each running request has a thread.

**Cost.** While 128 or more write-backs are active, such an unlock, recall or uncached write also waits for those of other files. Linux 6.16 and later are unaffected.

**Still open (by the source; not reproduced).** Readahead and releases share the 256 slots. While they hold over 128, a queued write-back is still missed.
They are not counted, because their handlers can invalidate pages or wait for an invalidation, and so could wait for themselves.

**Tests.** `WritebackBacklogTest` checks the wait against a model of the queue. The symptom needs an older kernel, so the suite has no test of it.
