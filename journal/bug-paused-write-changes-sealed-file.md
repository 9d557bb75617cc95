# A write that a pause of its mount interrupted changed a sealed file

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that tested the mount.

**Symptom.** A mount paused beyond its session, and the tree was sealed. The write then changed the object and succeeded, so `st_size` omitted acknowledged bytes.

**Cause.** The later parts of an append did not check the session. Only the changes of locked files used a descriptor that expires.

**Fix.** A change begins at most two renewal intervals after the lease of the writer's registration, and its descriptor expires one interval later, before the session can end. Otherwise it waits, registers again, and so gets EROFS.

**Cost.** Five more system calls per write. A large append that is still running so long after the lease returns a short count if another mount appends meanwhile.

**What remains.** As for locks, nothing stops a write that stalls inside the kernel. On a network file system, a write at an offset to a file without locks has the check but no expiring descriptor, whose close would flush each write.
A pause between that check and the system call can still change a sealed file.

**Tests.** `MountStalledWriteTest.PausedWriteDoesNotChangeSealedFile`, `SettlementTest.LaterPartOfAnAppendWaitsIfItsSessionMayHaveEnded`. `MountStalledWriteTest.StalledWriteDoesNotChangeSealedFile` is expected to fail.
