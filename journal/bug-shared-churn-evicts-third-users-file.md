# Churn of shared files evicted that of a third user

Left by the [fix for files that several users have removed](bug-churn-evicts-linked-file.md).

**Symptom.** Root and one user each removed a link of a file. Root and another user then did so with 1,000 files, and the first file could not be restored.

**Cause.** All shared files whose last removal was root's had one share.

**Fix.** The `Retention` records its removing users as a Bloom filter, 4 of 48 bits per user, in place of the tree. The last remover's second share is divided among these sets as the first is among trees.
Churn thus displaces only files of the same set of users. The filter cannot distinguish sets of dozens of users. It needs no new field, and release 0.2 takes it for a tree.

**Test.** `TrashEvictionTest.ChurnOfSharedInodesKeepsThatOfThirdUser`.
