# Creates kept failing at the disk limit after all files were removed

Found by a model that tested storage and replication.

**Symptom.** The namespace was empty, but each server kept 286 MiB of checkpoints and 268 MiB of log.

**Cause.** Only the growth of the log started a checkpoint, and a removal logs a few bytes whatever the size of its record. Up to 256 MiB of spare segments also counted as usage.

**Fix.** The state counts the bytes of its entries and inodes. While space is low, a checkpoint also starts once they have fallen by 1/32 of the last checkpoint, or at
least 512 KiB, and once after a restart. Only one spare segment is kept meanwhile.

**Test.** `CapacityRecoveryTest.RemovalOfAllFilesEndsDiskLimit`.
