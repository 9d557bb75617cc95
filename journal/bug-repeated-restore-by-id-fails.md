# An interrupted `trash restore --id` could not be repeated

Found by a model that followed other testers' leads.

**Symptom.** The repetition failed with ENOENT, with 1 of 10,021 names restored.

**Cause.** The first run had erased the entry with that id.

**Fix.** The high half of an id is a hash of the inode number. If the path is the directory that the id named, the command restores what is missing in that version. Ids that release 0.2 assigned still need a repetition without `--id`.

**Test.** `TrashTest.RepeatedRestoreByIdCompletesThatVersion`. `TrashUpgradeTest.RepeatedRestoreByIdOfOldReleaseCompletesTheTree` is expected to fail: nothing relates such an id to the restored directory, and accepting any id would restore a tree after a typing error.
