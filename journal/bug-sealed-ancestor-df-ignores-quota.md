# statfs missed a new quota

Found by a model that tested the operator's tools. `statvfs` of an ancestor of a cached sealed tree still reported the data directory 15 s after `quota set`.

**Cause.** The mount skipped the query if the cached attributes had no quota flag, and no getattr precedes a `statfs`.

**Fix.** `statfs` fetches the current flags, which costs one request. The mount point still relies on its flags, so that `umount` does not wait during an outage; any `stat` or lookup there refreshes them.

**Test.** `DefaultMountAuthorizationTest.AncestorOfCachedSealedTreeHasCurrentDefaultAclAndQuota`.
