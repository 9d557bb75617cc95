# A lock on another byte made `msync` drop stores

Found by a model that tested [another fix](bug-dirty-page-undoes-remote-write.md), of which this was a regression.

**Symptom.** Without passthrough, two mounts overwrote one record in turns, with a sync each. One used a mapping, and held a shared lock on another byte of that page. The file then held a mixture of two records.

**Cause.** In a page with the boundary of any lock, a write-back omitted each byte that equalled the mount's copy. That copy is current only for the locked bytes.

**Fix.** Another mount's write now [recalls the page](mount-page-writeback.md), so the copy is current for all bytes, and locks play no part.

**Tests.** `MountCachedSizeTest.StoreBesideSharedLockIsWrittenBack`, `MountCachedSizeTest.StoreBesideExclusiveLockIsWrittenBack` and `MountCachedSizeTest.StoreOfCachedBytesBesideExclusiveLockIsWrittenBack`.
