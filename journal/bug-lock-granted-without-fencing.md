# A lock is granted although its takeover has failed

Found by a model that tested the mount.

**Symptom.** The storage had no space for a copy of a file whose lock holder had expired in a stalled write. Another mount got the lock, and two reads under it returned different bytes.

**Cause.** `OpenFile::set_lock` ignored the result of the fencing, because a write would fence by itself. A reader does not. A mount with read-only storage, or whose key may not write the file, did not even try.

**Fix.** If the fencing fails, the mount undoes the lock, shared or exclusive, and returns the error. A mount that may not copy the object sends `RequestFencing`, which any key may now do for a registered file, and waits for the reclaiming mount.
After a minute it fails with ENOLCK. A request that downgrades a lock or changes nothing still succeeds: it cannot be undone, and the owner's earlier request has fenced.

The other ignored results in `src/fuse` were reviewed. Each is repeated later, reported by `fsync` and `close`, or precedes a failure of its call. `revalidate_cache` removes the pages even if it cannot read the size, which the kernel then requests again.

**Cost.** A crashed writer's file cannot be locked while its copy does not fit, or while no running mount may write it. The reclaiming mount copies only a file without writers, so a mount that may not copy also gets ENOLCK while another one has that file open for writing and neither writes nor locks it.

**Tests.** `MountTakeoverCopyTest.LockFailsAndIsUndoneIfTheCopyFails`, `CapabilityTest.LockOfAMountThatMayNotWriteWaitsForTheReclaimerToFence`, `LockFailsIfNoMountMayFence`.
