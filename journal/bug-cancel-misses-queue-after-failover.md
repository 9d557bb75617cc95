# `subtree cancel` missed the queued ranges after the exporter's failover

Found by a model that tested the core. Not in a release.

**Symptom.** The importer was unavailable, and the exporter had restarted. The command succeeded, but the directories that were renamed into the tree moved later.

**Cause.** While a shard is unavailable, the command cannot search for those directories, and relies on the move's scope. The queue was logged, but the scope was only in memory.

**Fix.** A shard logs the scopes of its last 256 moves, as `scope:` records of the administration table.

**Tests.** `ExportQueueTest.CancellationOfTheScopeStopsAllRangesAfterPowerFailure`.
