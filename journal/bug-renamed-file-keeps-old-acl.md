# A renamed file kept its former ACL (open)

Found by a model that tested the mount's permissions. After another mount's `mv` and `setfacl`, `getxattr` returned the former ACL. In a sealed tree, `cp -a` dropped the ACL and a denied user opened a FIFO.

**Cause.** The kernel drops a cached ACL when it revalidates a dentry, but not at the first lookup of a new name.

**Fix.** The mount invalidates the inode before such a reply if its ACLs may have changed. A model that tested the fix found that this must include a new mode, which changes the mask, and any change of a directory with a default ACL.

The kernel then discards the attributes of that reply, so a new owner's first `chmod` failed with EPERM. If the owner has changed too, the mount therefore invalidates only for `getxattr`, `openat`, a sealed
inode, or a caller that it may not trace and an ACL that has certainly changed; only the last can still get that EPERM. Every permission check and revalidation drops the ACL anyway.

**What remains.** For that caller, the mount cannot tell `chmod` from `getxattr`, and the reply can serve only one. Invalidating for each possible change was tried: a model that tested it found that it
failed the new owner's `chmod` of every directory with a default ACL, although no ACL had changed. So after a `chown`, that caller can read a former mask or default ACL once.

With `CAP_DAC_READ_SEARCH`, the [barrier](bug-former-permissions-after-discarded-reply.md) serves both: its getattr sets the owner and drops the ACL.

**Tests.** `DefaultMountAuthorizationTest.RenamedFileHasItsCurrentAcl`, `NewOwnerCanChangeARenamedFileWithANewAcl`, `UntraceableNewOwnerCanChangeARenamedDirectory` and
`MountOpenFileTest.RenamedInodeHasItsCurrentMaskAndDefaultAcl`. `UntraceableCallerReadsCurrentAclAfterChownAndRename` is expected to fail without that capability.
The ACL of `..` [needs it too](bug-fgetxattr-returns-former-acl.md), because no request names the parent: `follow_dotdot` revalidates nothing, and `vfs_get_acl` returns the cached ACL.
