# `fgetxattr` returns a former ACL (open)

Found by a model that compared the manual with its promises.

**Symptom.** After another mount's `setfacl`, `fgetxattr` of the ACL, and `getxattr` of the mount point's, still fail with ENODATA until the next `stat`.

**Cause.** The kernel caches an ACL until it refreshes the inode's attributes (`__get_acl`). These calls do not refresh them. The mount also answers from the attributes that it last fetched.

**Fix.** An invalidation before each reply keeps the kernel from caching it, and the mount fetches the inode if the caller may be in a `getxattr` that has not looked it up. A permission check costs no round trip, unless its caller is untraceable.
I first rejected this, because an invalidation also discards concurrent attribute replies. [The barrier](bug-former-permissions-after-discarded-reply.md) now repairs those.

**Open.** That barrier needs `CAP_DAC_READ_SEARCH`. Without it, the invalidations would make the kernel check former permissions more often, so such a mount still lets it cache ACLs.

**Test.** `MountAclToolTest.DescriptorAndMountPointShowAclOfAnotherMount` and `MountUntraceableCallerTest.ParentHasItsCurrentAcl`. `DescriptorShowsAclOfAnotherMountWithoutCapability` is expected to fail.
