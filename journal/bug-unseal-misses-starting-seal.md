# `unseal` did not cancel a `seal` that was checking the tree

Found by a model that tested sealed trees.

**Symptom.** Both commands succeeded, and the tree was sealed although `unseal` was the later one.

**Cause.** `seal` stores nothing until its check ends, and an unsealed directory always had version 0, also after a whole seal and unseal.

**Fix.** Each assignment of the state stores a new version, and `unseal` assigns `kUnsealed` to an unsealed directory. A server of release 0.2 refuses that, and the command then behaves as before.

**Cost.** Such an `unseal` writes the directory's inode, which revokes its grants. The inode keeps the version.

**Tests.** `UnsealOrderTest`, and `spec/tree_seal.pml`.
