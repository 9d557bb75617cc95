# A lock on another byte made `msync` drop stores (open)

Found by a model that tested [another fix](bug-dirty-page-undoes-remote-write.md), of which this was a regression.

**Symptom.** Without passthrough, two mounts overwrote one record in turns, with a sync each. One used a mapping, and held a shared lock on another byte of that page. The file then held a mixture of two records.

**Cause.** In a page with the boundary of any lock, a write-back omitted each byte that equalled the mount's copy. That copy is current only for the locked bytes.

**Fix.** Only exclusive locks count, and a page is written whole if a byte outside them has changed.

**What remains.** A program holds an exclusive lock on a part of a page, and stores to the rest only the bytes that its mapping already shows, although another mount has changed them. The write-back then
equals that of a program that has stored only under its lock, and whose neighbour's locked bytes must be kept. The mount serves the program that locks what it writes, so the other loses that store.

**Tests.** `MountCachedSizeTest.ProxiedStoreBesideSharedLockIsWrittenBack` and `ProxiedStoreBesideExclusiveLockIsWrittenBack`. `ProxiedStoreOfCachedBytesBesideExclusiveLockIsWrittenBack` is expected to fail.
