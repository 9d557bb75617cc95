# A store to appended bytes was lost despite `msync`

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that checked the mount.

**Symptom.** Without passthrough, a mapping showed bytes that this or another mount had appended, and a store to them was lost.

**Cause.** A page fault reads the whole page, but the kernel cuts the write-back at its cached size. [A recall](mount-page-writeback.md) raises that size only if the mount has cached pages, and after the append.

**Fix.** The mount raises the size before it answers a read that shows bytes beyond it. The only notification for that, `FUSE_NOTIFY_STORE`, raises the size and then waits for the last page, which the read may have locked.
So another thread sends it, and the reply follows once that thread has ended or sleeps uninterruptibly. For a mappable file, the notification has an unreadable buffer: its byte would otherwise undo a store.
That order of `fuse_notify_store` was read in Linux 6.12, and tested on 6.1, 6.12 and 7.3.

While the same mount truncates the file, the size is raised only afterwards. A page beyond the cached size [still raises SIGBUS](bug-mapping-misses-remote-growth.md).

**Cost.** Such a read starts a thread.

**Tests.** `MountPageWritebackTest.FirstStoreBeyondCachedSizeIsWrittenBack` and `StoreToAppendedByteThatMappingShowsIsWrittenBack`. `StoreToAppendedByteDuringTruncationIsWrittenBack` expects the loss during a truncation.
