# A restart or a few removals filled a disk with little free space

Found by a model that tested the [recovery from the disk limit](bug-disk-limit-outlasts-removal.md), which caused it.

**Symptom.** With 80 MiB free and 150 MiB of state, a rolling restart or 100 removals filled all three disks. Removals then failed with ENOSPC.

**Cause.** The checkpoint that frees the space of removed records ignored the free space. It waited for more, and kept what it had written.

**Fix.** It starts only if the free space holds 125% of the namespace's present size and 256 MiB for the log. A snapshot's spill file has the same condition, and is
abandoned below 256 MiB.

**Cost.** With less free space, removals free no disk space until the log's growth starts a checkpoint, which [can still fill the disk](bug-checkpoint-exceeds-free-space.md).

**Tests.** `CapacityRecoveryTest.RestartAndRemovalsStartNoCheckpointWithoutFreeSpace` and `SpillRequiresFreeDiskSpace`.
