# An ancestor of a sealed tree kept its old default ACL

Found by a model that tested the policies. `getxattr` of the ancestor missed a default ACL that another mount had set.

**Cause.** The mount caches the attributes of a sealed tree's ancestors, but the seal does not fix their default ACLs.

**Fix.** While a mount caches any sealed tree, reading or removing the default ACL of an unsealed directory asks the cluster, which costs one request. An invalidation before the reply
keeps the kernel from caching it. [Quotas](bug-sealed-ancestor-df-ignores-quota.md) had the same fault.

**Test.** `DefaultMountAuthorizationTest.AncestorOfCachedSealedTreeHasCurrentDefaultAclAndQuota`.
