# A salvage stranded the trash of a renamed directory

Found by a model that tested the operator's tools.

**Symptom.** A directory was renamed to another shard and removed with its contents. After the loss of that shard, its removals were intact but could not be listed or restored.

**Cause.** The repair took a removed directory as reachable, although the trash entry that named it was lost.

**Fix.** After a loss, a removed directory that holds removals and has no trash entry is linked into `/lost+found`.
A single removal whose own trash entry is lost has no name left, and expires.

**Test.** `RecoveryTreeTest.RemovalsOutlastTheLossOfTheTrashEntryOfTheirDirectory`.
