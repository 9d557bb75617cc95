# A checkpoint that exceeded the free space filled the disk

Found by a model that tested the recovery from the disk limit.

**Symptom.** Another program had left 80 MiB free beside 150 MiB of state. After 900 removals all three disks were full, and removals failed with ENOSPC. Nothing was lost.

**Cause.** The log's growth started a checkpoint whatever the free space. It waited for more, and kept what it had written.

**Fix.** The [check for checkpoints after removals](bug-checkpoint-after-removals-fills-disk.md) would also suppress checkpoints that fit. So where that check fails, the replica measures the checkpoint by a scan that
writes nothing, and starts it only if it fits. The log uses the space meanwhile, and removals continue. An abort would not help, because the file's removal would wait behind its blocked write.

**Cost.** While space is that low, one more scan per checkpoint. It is repeated after a minute, or when the state's size has changed by 1/64.

**Tests.** `CapacityRecoveryTest`: `LogGrowthStartsNoCheckpointThatExhaustsTheDisk` and `LogGrowthStartsCheckpointThatJustFits`. The first one counted the checkpoints of two empty shards too, which fit; it now compares the large files.
`ReplicaStoreTest.CheckpointStartsAtLowSpaceAlthoughEachTurnChangesTheSize` covers a fault of the first fix, which measured such a state without end.
