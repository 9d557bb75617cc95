# A `stat` through a symlink made a later `unlink` need the symlink's shard

Found by a model that tested the fixes of the core and the clients.

**Symptom.** The `unlink` of the target timed out while that shard was down.

**Cause.** The [grant that replaced the lock](bug-stat-through-symlink-times-out.md) outlasted the read.

**Fix.** Such a grant is released after 250 ms.

**Test.** `OutageIsolationTest.ReadThroughASymlinkLeavesNoDependencyOnItsShard`.
