# A quota ended when a salvage lost a rename of its root

Found by a model that tested the operator's tools.

**Symptom.** The salvage printed `clean`, and the tree then grew past its limit.

**Cause.** The registry had the key from after the rename, so the monitor got ESTALE and unregistered the root. fsck and the repair compared only inode numbers.

**Fix.** Both check that the registered address leads to the inode, and the repair replaces one that does not. That alone failed on a real cluster, where the monitor still had the old address. So its `RemoveQuota` must name the registered one.

**Test.** `RecoveryTreeTest.QuotaStaysRegisteredAfterLossOfARename`.
