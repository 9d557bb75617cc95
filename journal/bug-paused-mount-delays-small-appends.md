# A paused mount delays other mounts' small appends

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that tested [the fix of split appends](bug-untraceable-append-is-split.md), whose cost this is. Release 0.2 did not wait on local storage.

**Symptom.** A mount was stopped during an append of 300 bytes from an untraceable caller. Another mount's append to that file waited until it resumed, long after its session had ended.

**Cause.** A request of 256 bytes can be the first part of a `writev`, so the mount locks the object exclusively, and only its process can release that lock.

**Why it stays.** A waiter that proceeds after a timeout can land between two parts. The resumed mount could detect that, but [cannot tell the next part from the next call](bug-partition-splits-untraceable-append.md),
so it would either split a record silently, as 0.2 did, or fail an ordinary append. Killing the paused mount ends the wait.

**Test.** `MountStalledWriteTest.ExpiredMountDoesNotDelaySmallAppend` is expected to fail.
