# Before Linux 6.16, an unlock or a recall missed write-backs that the kernel had queued

Found by a model that tested the mount, on Linux 6.1 and 6.12, with local storage and NFS. Release 0.2 was not run.

**Symptom.** Without passthrough, `msync` or `sync_file_range` had started the write-back of 900 to 3,000 pages that were not adjacent. After an unlock, the next holder on another mount read old bytes,
and a store of the previous holder then overwrote its synced write. Without locks, a store overwrote a later `pwrite` in 4 of 4 runs. With 200 pages it did not.

**Cause.** These kernels mark a page as clean when its write-back begins, so an invalidation does not wait for it. The mount therefore waited for the requests that it could read.
Those beyond `max_background`, which is 256, are in `fuse_conn::bg_queue`, and the mount's marker overtakes them.

**Release 0.3** repeated the marker until fewer than 128 write-backs were active during one round. That wait included the write-backs of other files, and it missed some
while readahead and releases held over 128 slots.

**Still open (by the source; not reproduced).** Release 0.4 waits for one marker, and raises `max_background` to 4,096. That only raises the threshold: beyond it, an unlock succeeds,
the next holder reads old bytes, and the queued stores fail with EIO. They no longer overwrite its writes. Linux 6.16 and later are unaffected.

**Tests.** The symptom needs an older kernel, so the suite has no test of it.
