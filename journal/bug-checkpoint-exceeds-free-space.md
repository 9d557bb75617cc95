# A checkpoint that exceeds the free space fills the disk (open)

Found by a model that tested the recovery from the disk limit.

**Symptom.** Another program had left 80 MiB free beside 150 MiB of state. After 900 removals all three disks were full, and removals failed with ENOSPC. Nothing is lost.

**Cause.** The log's growth starts a checkpoint whatever the free space. It waits for more, and keeps what it has written.

**Not fixed.** The [check for checkpoints after removals](bug-checkpoint-after-removals-fills-disk.md) is too conservative here: it would also suppress checkpoints that fit, and the log
would then fill the disk. A fix needs the exact size of the next checkpoint, or must abort one that runs out of space. Neither was tried.

**Test.** `CapacityRecoveryTest.LogGrowthStartsNoCheckpointThatExhaustsTheDisk` is expected to fail.
