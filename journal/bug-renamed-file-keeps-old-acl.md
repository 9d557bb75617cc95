# A renamed file kept its former ACL

Found by a model that tested the mount's permissions. After another mount's `mv` and `setfacl`, `getxattr` returned the former ACL. In a sealed tree, `cp -a` dropped the ACL and a denied user opened a FIFO.

**Cause.** The kernel drops a cached ACL when it revalidates a dentry, but not at the first lookup of a new name.

**Fix.** The mount invalidates the inode before such a reply if its ACLs have changed.

**Open.** The kernel then discards the attributes of that reply. If the owner has changed too, and the first call is a `chmod` by the new owner, it fails once with EPERM (`NewOwnerCanChangeARenamedFileWithANewAcl`).

**Test.** `DefaultMountAuthorizationTest.RenamedFileHasItsCurrentAcl`.
