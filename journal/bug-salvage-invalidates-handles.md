# A salvage of the root's shard invalidated the handles of client keys

Found by a model that tested the operator's commands.

**Symptom.** After the loss of all disks of the root's shard, a mount with a client key listed a surviving tree as empty, in 7 of 19 salvages.

**Cause.** The new root had no secret for [handle tags](handle-tags.md), and took the first one that a shard proposed. An emptied shard proposed a random one.

**Fix.** The repair gives every shard the copy of a shard that was not salvaged, so all propose the same. That also covers a surviving root from before the secret existed. Writing the secret into a created root would not.

**Cost.** One more read and write per shard in a repair.

**Test.** `HandleRecoveryTest.SalvageThatLosesTheRootKeepsThem`.
