# statfs and listings waited for an ancestor's shard

Found by a model that tested the mount's permissions. Both blocked in a directory whose own shard was serving.

**Cause.** `statfs` always sent `GetQuota`, which reads every ancestor. A listing of a renamed directory read its parent for the entry `..`.

**Fix.** `statfs` sends `GetQuota` only if the directory has a quota flag. A listing takes `..` from [the directory's own record](bug-parent-entry-has-wrong-inode.md), which `MountShardOutageTest.ListsDirectoryWithoutItsParent` checks.

**Test.** `MountTest.StatfsWithoutQuotaReadsNoAncestor`.
