# A trash entry of a lost inode hid an earlier removal

Found by a model that tested the operator's tools.

**Symptom.** After a salvage, `trash restore` failed with ESTALE, although an earlier removal of the name was intact.

**Cause.** The repair did not check the inodes of trash entries.

**Fix.** It erases the entries that cannot be restored. For that it keeps the trash in memory.

**Test.** `RecoveryTreeTest.TrashEntryOfLostInodeHidesNoEarlierRemoval`.
