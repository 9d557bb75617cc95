# An interrupted `trash restore --id` could not be repeated

Found by a model that followed other models' leads.

**Symptom.** The repetition failed with ENOENT, with 1 of 10,021 names restored.

**Cause.** The first run had erased the entry with that id.

**Fix.** The high half of an id is a hash of the inode number. If the path is the directory that the id named, the command restores what is missing in that version. An id that release 0.2 assigned has no such half, so a
restore also stores the id in the directory's entry hint, in a field that directories did not use. That takes up to 10 bytes, and 0.2 keeps it.

**Tests.** `TrashTest.RepeatedRestoreByIdCompletesThatVersion`, `TrashUpgradeTest.RepeatedRestoreByIdOfOldReleaseCompletesTheTree`.
