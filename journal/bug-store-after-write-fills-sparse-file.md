# A write-back after a write fills the holes of a sparse file

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that tested [the split of large folios](bug-writeback-fills-sparse-file.md). It is the remainder of that regression.

**Symptom.** Without passthrough on ext4, a program read a sparse file of 128 MiB, and then mixed `pwrite` and stores to a mapping. For 1 MiB of written pages, 121 MiB were allocated.

**Cause.** The write-back stores through a mapping of the object, which allocates the whole folio. `MADV_COLD` cannot split a folio that the `pwrite` has dirtied. An `fsync` between the two avoids it.

**Why it is open.** No fix was built. The stores stay, because the merge that they replaced [undid other mounts' writes](bug-merged-writeback-undoes-write.md).
`POSIX_FADV_RANDOM` on the object would disable its readahead, and a sync before each write-back would wait for the disk.

**Test.** `ScatteredWriteTest.StoresAfterWritesLeaveCachedFileSparse` is expected to fail. It is skipped unless the file is cached in large folios.
