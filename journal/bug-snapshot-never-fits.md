# A replica that took over two thirds of the memory limit never caught up

Found by a model that tested storage and replication.

**Symptom.** At 85% of the limit, a backup abandoned over 100 snapshots in a minute, and its shard could not fail over.

**Cause.** The snapshot was built in memory beside the old state, and abandoned at 133% of the limit.

**Fix.** After such an attempt, the next one goes to a file: a checkpoint is a sequence of mutation batches, and so is a transfer. Once that file is durable, the server frees
the old state and loads it. It still abandons a snapshot that would exceed 133% without the old state.

**Cost.** The load blocks the event loop, about as long as a restart takes for that replica, so the server's shards may fail over once. A load in slices would leave a replica without
a state between turns, in which it could become primary. Discarding the old replica would lose what a salvage may need.

**Tests.** `CapacityRecoveryTest.BackupCatchesUpAt85PercentOfMemoryLimit`, `SpilledStateTransferIncludesConcurrentWritesAndSurvivesRestart` and
`StateTransferThatAloneExceedsTheMemoryLimitIsNotLoaded`.
