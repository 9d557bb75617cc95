# Open: renames fail with EXDEV during `trash enable`

Found by a model that tested the operator's tools.

**Symptom.** While the command runs, the rename of a directory within its parent can fail with EXDEV.

**Cause.** The parent has the new policy, and the directory not yet.

**Not fixed.** That refusal is what keeps a directory from evading the walk, so allowing the rename alone would lose removals. It would have to make the walk repeat.

**Test.** `TrashPolicyTest.RenameWithinDirectorySucceedsDuringEnable`, expected to fail.
