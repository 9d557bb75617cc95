# Idle shards refused the current disks after a start on old ones

Found by a model that tested storage and replication.

**Symptom.** All servers started on old copies. One shard refused them, and `status` asked for the current directories. With those, the other shards refused.

**Cause.** A shard without a recorded write since the copy served from the old disks. The first commit of its new epoch made the current disks the older ones.

**Fix.** If the logs of all of a shard's members end before its recorded commit, a controller suspends each restarting shard that has [a member](bug-unsuspended-shard-discards-current-replica.md) on those servers: it
begins an epoch that no process may lead, in the map version that registers the last of them. The suspension lasts [until its members have restarted](bug-suspension-ends-on-old-disks.md), or until a salvage.
Such a shard may lack unrecorded writes too. Recording only commits that change the namespace was rejected, because it would miss lost generations and channel sequences.

**Cost and limits.** Suspended shards do not serve, so `backup create --skip-shards` must skip them too. Other shards continue, so only the named servers get their current
directories back. With over three servers, a shard whose members all start [over 10 s before](bug-early-shard-is-not-suspended.md) the last server of the refusing shard is not suspended.

**Tests.** `DisasterRecoveryTest`: `AcceptsCurrentDisksAfterRefusingOldOnes`, `SuspendsOnlyShardsWithOldDisks` and `SalvageEndsSuspension`.

**Since 0.4.** `SuspendsOnlyShardsWithOldDisks` was removed in bf22ddda, when the [cold-start barrier](cold-start.md) replaced suspensions.
