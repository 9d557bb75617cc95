# Without passthrough, the write-back of a mapping loses bytes (open)

Found by an independent check of the mount.

**Symptom.** A page that is dirty in a mapping undoes another mount's write to it. That also happened if each mount had locked its own bytes. A store beyond the cached size is lost despite `msync`.

**Cause.** The kernel knows only that a page is dirty, and sends all of it, cut at the cached size (`fuse_send_writepage`).

**Fix, for byte-range locks.** A granted exclusive lock drops the pages in which it begins or ends, [from Linux 6.6 on](bug-invalidation-undoes-cached-write.md). The mount keeps a copy of such a page when the kernel reads it, and writes back only the bytes that differ, [if all of them are locked](bug-lock-drops-mapped-store.md).
The locked bytes of that copy are current, so this is exact. It costs one write per run of changed bytes in those pages, and a pass over the file's locks per page fault and write-back.

**Open, without locks.** Suppose that a page held `a`, and another mount has written `b` there. The write-back carries `a` whether the program has left that byte alone or has stored `a`, so each answer loses one of the two writes.
Comparing every page would corrupt the records of programs that overwrite a region in turns, which work today, and an error would fail them.

**Open, beyond the cached size.** The store faults no page and sends no request, and the write-back omits it. The mount cannot know that it happened. An `fstat`, `open` or lock before the store raises the size.

**Tests.** `MountCachedSizeTest.ProxiedDirtyPageKeepsRemoteWriteToAnotherLockedRange`. `ProxiedDirtyPageKeepsRemoteWrite` and `ProxiedStoreBeyondCachedSizeIsWrittenBack` are expected to fail.
