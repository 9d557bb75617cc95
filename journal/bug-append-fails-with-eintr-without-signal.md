# An append fails with EINTR without a signal

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that compared the manual with its promises.

**Symptom.** A caller that the mount may not trace appends exactly 1 MiB, and another mount appends too. After the first mount's lease has expired and been renewed, the caller's next append fails with EINTR, and writes nothing.

**Cause.** That request equals the next part of the previous call, [which must not follow another mount's append](../docs/mount.md#sessions-and-locks). For a part, the error becomes a short count.

**Why it has no fix.** A request tells neither the length of its call nor whether it is the first. The release of the inode's lock shows the end of a synchronous call, but an asynchronous write need not hold that lock.
A wrong guess would split an append, which is worse than an error that callers retry.

**Tests.** `MountAppendTest.UntraceableAppendAfterLeaseExpiryIsNotInterrupted` is expected to fail. `UntraceableAppendTest.PartitionDoesNotSplitLargeAppend` requires the error for a part.
