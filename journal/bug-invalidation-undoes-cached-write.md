# Before Linux 6.6, another process's lock can undo a write (open)

Found by a model that tested the mount, in a guest with Linux 6.1.

**Symptom.** A process wrote its locked bytes with `pwrite`, and read the previous ones back, also after `fsync`. Other processes on that mount locked, stored to and unlocked other bytes of that page.

**Cause, inferred.** Those kernels copy a write into the page, and unlock an up-to-date page before they send the request. An invalidation then drops the page, a fault reads the old bytes before the mount has written
the new ones, and the next write-back stores them.

**Partial fix.** [Another fix](bug-dirty-page-undoes-remote-write.md) had added an invalidation to each granted lock, which raised the rate from 1 of 13,301 writes to 27 of 8,771. Those kernels now omit it, and 0 of 8,274 writes were lost.
The cost: there, a page that was cached before the lock has no copy in the mount and is written back whole, unless another mount was a writer at the grant or had changed the file.

**What remains.** An unlock must still invalidate. The mount cannot drop the stale page before its reply, because the kernel keeps a page that was not up to date locked until then, and the request does not tell which case it is.
After the reply, the caller can already have read the old bytes.

**Tests.** None for the race. For the cost, `MountCachedSizeTest.ProxiedPageCachedBeforeLockKeepsRemoteLockedWrite` is expected to fail on those kernels.
