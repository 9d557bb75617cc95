# The directories that a repair created had no trash

Found by a model that tested the operator's tools.

**Symptom.** With a trash on `/`, a removal in `/lost+found` was final, and a rename out of it failed with EXDEV.

**Cause.** The repair set no trash policy, and `shard salvage` omitted fsck's warning about that.

**Fix.** Created directories, and those below them, inherit the policy. One whose retention would shrink becomes the top of a tree, and a created root takes the policy from its surviving directories. The salvage prints the warnings.

**Test.** `RecoveryTreeTest`: `CreatedDirectoriesInheritTheTrashOfTheRoot`, `CreatedRootKeepsItsTrash` and `SubtreeKeepsItsTrashAfterLossOfTheTopDirectory`.
