# Without passthrough, an expired holder's store overwrote the next holder's data

Found by a model that tested the mount.

**Symptom.** A process mapped a file whose lock another process of its mount had lost. A store of the former holder then reached the object, although its `msync` failed.

**Cause.** Both shared the pages of one kernel inode, and the kernel writes those back through any mapped description.

**Fix.** While a lost file has a description that can dirty pages, its node is retired: lookups yield a new node, with pages of its own. The old pages are written back only through lost descriptions, which fails.

**Cost.** Reopening such a descriptor through `/proc/PID/fd` fails with ESTALE.

**Tests.** `MountOutdatedStateTest.ExpiredHolderIsNotWrittenBackThroughAnotherMapping`.
