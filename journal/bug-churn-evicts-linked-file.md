# Churn evicted a file that another user had removed too

Found by a model that tested the policies.

**Symptom.** A job removed its hard link of a file that the owner had removed, and then churned. The owner's restore failed with ESTALE, and the contents were deleted.

**Cause.** The inode has one `Retention`, which was evicted with the removals of the last remover.

**Fix.** A second removing user marks the `Retention` as shared. Shared ones have their own account, which ordinary churn does not fill. It is still limited, and
[divided by the set of removing users](bug-shared-churn-evicts-third-users-file.md). Never evicting them would remove the memory bound, and counting down the entries needs a transaction per eviction.
For the same reason, contents stay until their expiry if one name is evicted and the other purged.

**Test.** `TrashEvictionTest.KeepsInodeThatAnotherUserRemovedToo`.
