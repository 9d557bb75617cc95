# An outage split a large append to a locked file

Found by a model that tested the mount. A partition outlasted the lease by over 10 s during appends of 16 MiB to a file with a lock. Another mount's byte landed
inside a record, and both calls succeeded, as in 0.2.

**Cause.** Each part of such an append waits for the lease, and the retained `AppendLock` expires after 10 s. Keeping it would [block the other mounts](bug-partitioned-mount-keeps-append-lock.md).

**Fix.** A part that finds the lock expired continues only if the object still ends where the previous part did. Otherwise the system call returns a short count, so no call's bytes are split.
That costs one `stat` of the object per MiB. It needs the length of the call, which [an untraceable caller](bug-partition-splits-untraceable-append.md) does not show.

**Test.** `FileContentsTest.AppendEndsIfAnotherMountAppendsAfterItsLockExpired`.

**Since 0.4.** `AppendEndsIfAnotherMountAppendsAfterItsLockExpired` was removed in a7e993fe, when [write capabilities](mount-capabilities.md) replaced the path of file contents.
