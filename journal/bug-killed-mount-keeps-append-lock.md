# A killed mount blocked the appends of others

Found by a model that tested the mount.

**Symptom.** A mount with passthrough was killed during a large append. Appends and truncations on other mounts waited until its mount point was unmounted.

**Cause.** The description that held the lock was also the backing file, which the kernel keeps until the connection is freed.

**Fix.** The backing file is a separate, read-only description. That costs one more `open` at the first open of a file.

**Test.** `MountAppendTest.KilledMountLosesItsAppendLock`.

**Since 0.4.** `KilledMountLosesItsAppendLock` was removed in a7e993fe, when [write capabilities](mount-capabilities.md) replaced the path of file contents.
