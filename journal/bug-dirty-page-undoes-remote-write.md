# Without passthrough, the write-back of a mapping lost bytes

Found by a model that checked the mount.

**Symptom.** A page that was dirty in a mapping undid another mount's write to it, also if each mount had locked its own bytes. A store beyond the cached size was lost despite `msync`.
An `ftruncate` beyond that size zeroed another mount's append.

**Cause.** The kernel knows only that a page is dirty, and sends all of it, cut at the cached size (`fuse_send_writepage`). Nothing told a mount that its pages were outdated.

**First fix.** The mount kept copies of the pages in which an exclusive lock began or ended. That helped only programs with such locks, and had six faults of its own.

**Fix.** The mount keeps a copy of every page that can become dirty, and other mounts recall those pages when they change the file. See [the design](mount-page-writeback.md), also for its cost and limits.

A store beyond the cached size also needed [another fix](bug-store-beyond-cached-size.md).

**Tests.** `MountPageWritebackTest.*`, `MountCachedSizeTest.Proxied*`, `PageBaselinesTest.*`.
