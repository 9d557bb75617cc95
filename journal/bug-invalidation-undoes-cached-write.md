# Before Linux 6.6, another process's lock undid a write

Found by a model that tested the mount, in a guest with Linux 6.1.

**Symptom.** A process wrote its locked bytes with `pwrite`, and read the previous ones back, also after `fsync`. Other processes on that mount locked, stored to and unlocked other bytes of that page.

**Cause.** Those kernels copy a write into the page, and unlock an up-to-date page before they send the request. An invalidation then drops the page, a fault reads the old bytes before the mount has written
the new ones, and the next write-back stores them.

**Fix.** A write holds the inode's lock. So the first read of a page after an invalidation waits until that lock has been free. Its holder can be waiting for that page, so the wait ends after 20 ms.
If the next write then concerns the page, the mount drops it before the reply, and until then a write-back [counts neither the old nor the new bytes as stores](mount-page-writeback.md).
The kernel keeps a page that was not up to date locked until the reply, so that wait ends after 200 ms.

The first attempt dropped every page that had been read since the previous write. A program that answered a write by storing the old byte then lost that store at once
(`WritebackPreservesStoreThatFollowsOverwrite` on Linux 6.1). That can now happen only after the timeout, and before the write returns.

**Cost.** On those kernels, a read after an invalidation starts a thread, and can wait for 20 ms.

**Tests.** `MountPageWritebackTest.WritebackKeepsConcurrentHolePunchAndWrite` and `MountCachedSizeTest.PageCachedBeforeLockKeepsRemoteLockedWrite`, on such a kernel.
