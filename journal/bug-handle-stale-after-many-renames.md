# A handle is stale after 1,025 renames

Found by models that tested the namespace and recorded histories.

**Symptom.** A file was renamed 1,025 times within seconds, each time to a new name. Its first handle gave ESTALE.

**Cause.** Each rename leaves a forwarding record, and a read followed at most 1,024.

**Fix.** After about 64 recent renames to new names on one shard, the inode becomes a separate record, which ends the chain. A counter in the inode would be
refused by 0.2, so each primary counts one rename in 16 in memory. Such a chain can visit many shards, so a read now follows 8,192 records.

**Cost.** Such a file stays tied to the slot in which it was separated, so its later renames can involve one more shard. A file that is renamed fewer than four times, or
back and forth, is never affected.

**Tests.** `HandleLifetimeTest.FollowsOver1024Renames`, `ForwardingChainTest.HandleFollows8192Records`.
