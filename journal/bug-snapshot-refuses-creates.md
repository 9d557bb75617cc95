# Creates failed with ENOSPC while a backup received a snapshot

Found by a model that tested storage and replication.

**Symptom.** A server at 58% of its memory limit made its other shards refuse creates until the snapshot was installed.

**Cause.** Both copies of the replica counted toward the limit, although the margin above the limit is meant for the second one.

**Fix.** The smaller copy counts only toward that margin, as does a state that is being freed. Their size is an estimate, so it can offset growth, but never lowers the usage.

**Test.** `CapacityRecoveryTest.CreatesSucceedDuringStateTransferAt58PercentOfMemoryLimit`.
