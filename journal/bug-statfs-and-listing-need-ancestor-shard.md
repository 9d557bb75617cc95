# statfs and listings waited for an ancestor's shard

Found by a model that tested the mount's permissions. Both blocked in a directory whose own shard was serving.

**Cause.** `statfs` always sent `GetQuota`, which reads every ancestor. A listing of a renamed directory read its parent for the entry `..`.

**Fix.** `statfs` sends `GetQuota` only if the directory has a quota flag. A listing takes `..` from the dentry, which [can be outdated](bug-parent-entry-has-wrong-inode.md). No test stops a shard; the mark in `ParentEntryHasTheInodeNumberOfTheParent` shows that a listing does not read the parent.

**Test.** `MountTest.StatfsWithoutQuotaReadsNoAncestor`.
