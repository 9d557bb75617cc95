# A renamed file kept its former ACL

Found by a model that tested the mount's permissions. After another mount's `mv` and `setfacl`, `getxattr` returned the former ACL. In a sealed tree, `cp -a` dropped the ACL and a denied user opened a FIFO.

**Cause.** The kernel drops a cached ACL when it revalidates a dentry, but not at the first lookup of a new name.

**Fix.** The mount invalidates the inode before such a reply if its ACLs may have changed. A later tester found that this must include a new mode, which changes the mask, and any change of a directory with a default ACL.

The kernel then discards the attributes of that reply, so a new owner's first `chmod` failed with EPERM. If the owner has changed too, the mount therefore invalidates only for `getxattr`, `openat`, a sealed
inode, or a caller that it may not trace; only the last can still get that EPERM. Every permission check and revalidation drops the ACL anyway.

**Tests.** `DefaultMountAuthorizationTest.RenamedFileHasItsCurrentAcl`, `NewOwnerCanChangeARenamedFileWithANewAcl` and `MountOpenFileTest.RenamedInodeHasItsCurrentMaskAndDefaultAcl`.
