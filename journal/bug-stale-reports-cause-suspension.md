# Stale reports suspend shards on current disks

**Fixed in 0.4.** The [cold-start barrier](cold-start.md) has replaced suspensions. `BarrierTest.ReportsBeforeTheRecordedCommitShowNoOldDisks` passes. The rest describes release 0.3.

Found by the simulator: seed 13989 at 0369a02, the only failure among seeds 1 to 30,000. Release 0.2 has no suspensions.

**Symptom.** After a power loss of all servers, two shards are suspended "because its servers have old copies of their data directories", and stay down. No write is lost.
By the rule that ends a suspension, another restart of their servers ends it; that was not run.

**Cause.** Shard 2 served again, and the active controller recorded its commit 3:189 in version 32 of the map. A standby then took over. Its last reports of all three members were
made at version 31, and ended at 2:188 or earlier. `ShardPlanner::has_old_disks` compares them with the newer position, and `is_refusal_confirmed` accepts any intact replica.

**No fix was tried.** A refusal should be confirmed only by reports that have seen the map with that position. That delays true confirmations too, and a suspension that
ends before its confirmation can lose writes, so the change needs the model and the `--recovery` seeds.

**Tests.** `ProvisionalSuspensionTest.ReportsBeforeTheRecordedCommitShowNoOldDisks` is expected to fail.
