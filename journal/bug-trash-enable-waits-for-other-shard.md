# `trash enable` waits for a shard that owns no directory of the tree (open)

Found by a model that tested the operator's tools.

**Symptom.** One file of the tree is a hard link to an inode on an unavailable shard. The command waits for that shard, although listings work. A `chmod` of that directory waits too.

**Cause.** That shard resolved the link's path, and so holds a grant for the directory. The policy is part of the directory's inode, and a write of that must revoke every grant.
Neither listing without attributes nor removing the link ends the wait.

**Not fixed.** A sharer that kept the old policy could decide a removal without a trash entry after the command has succeeded. Grants have no expiry, so only the sharer can release one.
The [guarantees](../docs/guarantees.md) state this limit for all changes to a directory.

**Why it is forced.** A cut-off sharer that owns any directory of the tree goes on deciding removals for its clients, and the top's owner does not know which shards own one.
So the command must wait, or succeed while removals are still final, or stop that shard by a lease, which would make safety depend on clocks.
`TrashPolicyTest.EnableWaitsForUnreachableShardThatStillDecidesRemovals` shows such a removal.

**Narrower in 0.4.** [Only the top directory changes](trash-links.md), so a shard that owns or has cached a subdirectory no longer matters. A cluster's first `enable` also changes the root.

**Test.** `TrashPolicyTest.EnableDoesNotWaitForShardOfLinkedInode`, expected to fail.
