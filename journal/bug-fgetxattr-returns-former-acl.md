# `fgetxattr` returns a former ACL (open)

Found by a model that compared the manual with its promises.

**Symptom.** After another mount's `setfacl`, `fgetxattr` of the ACL, and `getxattr` of the mount point's, still fail with ENODATA until the next `stat`.

**Cause.** The kernel caches an ACL until it refreshes the inode's attributes (`__get_acl`). These calls do not refresh them. The mount also answers from the attributes that it last fetched.

**Why it has no fix.** An invalidation before each reply would keep the kernel from caching it. But that also makes it discard concurrent attribute replies, and so [check former permissions](bug-former-permissions-after-discarded-reply.md) more often.
And the request equals that of a permission check, so each path component would cost a round trip to the cluster. This was not built.

**Test.** `MountAclToolTest.DescriptorAndMountPointShowAclOfAnotherMount` is expected to fail.
