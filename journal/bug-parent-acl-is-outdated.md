# getxattr("..") returned an outdated ACL

Found by a model that tested the mount's permissions. It followed another mount's `setfacl` of the parent.

**Cause.** No lookup or getattr of the parent precedes the call, so the kernel answered from its cache.

**Fix.** The mount fetches the parent anyway, to check its dentry. It now invalidates the parent's ACLs if they have changed, and also does so for a path through `/proc/self/fd`. This needs the caller's system call.

**Test.** `DefaultMountAuthorizationTest.ParentOfDescriptorHasItsCurrentAcl`.
