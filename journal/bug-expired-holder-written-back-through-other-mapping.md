# Without passthrough, an expired holder's store overwrote the next holder's data (open)

Found by a model that tested the mount.

**Symptom.** A process mapped a file whose lock another process of its mount had lost. A store of the former holder then reached the object, although its `msync` failed.

**Cause.** Both shared the pages of one kernel inode, and the kernel writes those back through any mapped description.

**Fix.** While a lost file has a description that can dirty pages, its node is retired: lookups yield a new node, with pages of its own. The old pages are written back only through lost descriptions, which fails.

The first version retired the node forever, so a bind mount of the file could never be opened again. Now the last release of its descriptions ends the retirement, and the next open drops the old pages.

**Open.** A bind mount of the file, or `/proc/PID/fd`, names the node without a lookup. Its open fails with ESTALE while a lost description remains, or while the file is open through the new node, because only one node of a file can have pages.

**Tests.** `MountOutdatedStateTest.ExpiredHolderIsNotWrittenBackThroughAnotherMapping` and `PinnedFileCanBeOpenedAfterItsLockHasExpired`, whose open before the last close is expected to fail.
