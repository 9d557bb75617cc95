# statfs failed below 2,047 levels

Found by a model that tested the mount's permissions. It returned ENAMETOOLONG without any quota.

**Cause.** `statfs` always sent `GetQuota`, which reads at most `kMaxAncestorCount` ancestors.

**Fix.** It sends `GetQuota` only if the directory has a quota flag. The limit still applies to the distance from a quota root.

**Test.** `MountTest.StatfsWithoutQuotaReadsNoAncestor`.
