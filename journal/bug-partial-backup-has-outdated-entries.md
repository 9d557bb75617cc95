# A partial backup can have outdated entries without a warning (open)

Found by a model that compared the manual with the known issues.

**Symptom.** A burst moves a directory to a shard, which then removes or changes its files. `backup create --skip-shards` of that shard has those files as of the move, and reports no problem for them.

**Cause.** The previous owner still holds the [deferred entries](../docs/architecture.md#deferred-entries), and only the skipped shard knows which are outdated. The backup keeps them, because most are current.

**Proposed fix.** Name those ranges among the backup's problems.

**Test.** `PartialBackupTest.ReportsEntriesFromBeforeAMoveToASkippedShard`, which is expected to fail.
