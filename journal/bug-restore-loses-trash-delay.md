# A restore lost the delay of the trash's expiry

Suspected by the model that wrote [that delay](bug-clock-jump-erases-trash.md), and reproduced in the simulator.

**Symptom.** A file was removed while the clocks were 8 days late, and survived their correction. After a backup and restore, it expired at once, although its period was 7 days.

**Cause.** The delay is in each shard's counters, which a backup does not include.

**Fix.** The backup stores the longest delay of any shard, and the restore gives it to all shards.

**Cost.** The delay counts as new in the restored cluster, so it can last for one more retention period. A backup with a delay has format version 3, which release 0.2 refuses, as do its servers the restore.

**Test.** `RecoveryTrashTest.RestoreKeepsTheDelayAfterAStepOfTheClock`.
