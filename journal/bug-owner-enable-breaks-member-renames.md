# An owner's `trash enable` broke renames in a private directory

Found by a model that tested the policies.

**Symptom.** The command failed with EACCES at a member's directory of mode 0700. From then on, renames of its subdirectories failed with EXDEV.

**Cause.** The directory got the policy, and its subdirectories did not.

**Fix.** `enable` and `disable` first list the whole tree, and change nothing if that fails, so such a tree needs root. Letting the owner enumerate it would disclose private names. It costs a pass over the directories.

**Test.** `TrashPolicyTest.ChangesNothingIfDirectoryCannotBeListed`.

**Since 0.4.** `ChangesNothingIfDirectoryCannotBeListed` was removed in 2d597388, when the trash was [rebuilt on link records](trash-links.md).
