# Renames fail with EXDEV during `trash enable`

**Fixed in 0.4** by [the trash on link records](trash-links.md). The policy is stored once, so no rename fails. `TrashPolicyTest.RenamesSucceedDuringEnable` replaces the tests above. The rest describes release 0.3.

Found by a model that tested the operator's tools.

**Symptom.** While the command runs, the rename of a directory can fail with EXDEV, also within its parent. `mv` then copies.

**Cause.** The destination has the new policy, and the directory not yet. The refusal keeps the directory from evading the walk.

**Attempt, undone.** A rename within one parent succeeded, and raised the ctime in the parent's inode. The walk addressed directories by handle, and repeated a listing
of several pages if that ctime had changed. A model that tested the change found two regressions, both worse than the bug:

- **Lost data.** The `trash enable` of release 0.2 calls subdirectories by name and lists once. On upgraded servers it exited with 0, but dozens of 3,000 renamed directories lacked the policy, so removals in them were final.
- **No termination.** `utime`, `chmod` and `setxattr` raise the ctime too. Ten such calls per second on a directory of 300,000 files kept the walk repeating.

A fix needs a stored mark that tells the new walk from that of 0.2, and a counter that only these renames change. Servers of 0.2 refuse inodes with such fields.
A move to another parent would still fail: if the new parent is finished, only a repetition of the whole walk would find the directory.

**Tests.** `TrashPolicyTest.RenameWithinDirectorySucceedsDuringEnable` and `RenameToAnotherDirectorySucceedsDuringEnable` are expected to fail.
`TrashUpgradeTest.EnableOfOldReleaseReachesDirectoryDespiteRename` and `TrashPolicyTest.EnableFinishesWhileInodeOfLargeDirectoryKeepsChanging` fail with the attempt.
