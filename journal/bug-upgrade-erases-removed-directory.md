# The upgrade erased a directory that release 0.2 had put into the trash

Found by a model that tested the fixes of `rm` and the trash. No release has the bug.

**Symptom.** An empty directory was removed during an unfinished `trash enable`. 40 s after the upgrade, its restore failed with ESTALE.

**Cause.** The collector took the period of a directory's own removal from its policy, which release 0.2 does not update at `rmdir`.

**Fix.** `rmdir` stores that period with the reserved tree `kRemovedDirectoryTree`. Any other removed directory, except the top of a tree, lasts for its whole `Retention`. A restore by either release replaces the policy.
Comparing the trees alone would miss an unfinished change of the period.

**Test.** `TrashUpgradeTest.DirectoryWithOutdatedPolicyLastsAsLongAsItsEntry`.

**Since 0.4.** `DirectoryWithOutdatedPolicyLastsAsLongAsItsEntry` was removed in 2d597388, when the trash was [rebuilt on link records](trash-links.md).
