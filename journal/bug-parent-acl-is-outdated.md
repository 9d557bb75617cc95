# getxattr("..") returns an outdated ACL

Found by a model that tested the mount's permissions. It follows another mount's `setfacl` of the parent.

**Cause.** No lookup or getattr of the parent precedes the call, so the kernel answers from its cache.

**Open.** No fix was attempted.

**Test.** `DefaultMountAuthorizationTest.ParentOfDescriptorHasItsCurrentAcl`, which is expected to fail.
