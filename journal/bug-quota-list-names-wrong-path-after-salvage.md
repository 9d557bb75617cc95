# `quota list` printed a nonexistent path after a salvage

Found by a model that tested the operator's tools.

**Symptom.** It printed `/lost+found/project` for a quota root that the repair had named `/lost+found/#INODE`.

**Cause.** The path consists of the names that renamed directories store in their inodes, and the repair did not update those.

**Fix.** The repair sets that name to the one of the directory's remaining entry.

**Test.** `RecoveryTrashTest.QuotaListNamesRootThatSalvageMovesToLostAndFound`.
