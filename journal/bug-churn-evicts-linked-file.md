# Churn evicted a file that another user had removed too

Found by a model that tested the policies.

**Symptom.** A job removed its hard link of a file that the owner had removed, and then churned. The owner's restore failed with ESTALE, and the contents were deleted.

**Cause.** The inode has one `Retention`, which was evicted with the removals of the last remover.

**Fix.** A second removing user marks the `Retention` as shared, by the tree 0. Shared ones have their own account, which ordinary churn does not fill. It is still limited, so churn of files that are
all shared can evict an older shared one. Never evicting them would remove the memory bound, and counting down the entries needs a transaction per eviction.
For the same reason, contents stay until their expiry if one name is evicted and the other purged.

**Tests.** `TrashEvictionTest.KeepsInodeThatAnotherUserRemovedToo`; `ChurnOfSharedInodesKeepsThatOfThirdUser` shows what remains.
