# `fsck --settle` changed the contents of a sealed file

Found by a model that followed up leads.

**Symptom.** A file was sealed in a backup, and later unsealed and overwritten. After the restore and `--settle` it had the new contents, cut to the old size.

**Cause.** The server adopted a later generation for a sealed inode, and then refused the settlement of its size. A mount's open did the same.

**Fix.** The server adopts no generation for a sealed inode that it has not issued. `fsck` compares the recorded one and warns of the later one. A mount reads the recorded one, and fails with EIO if that is gone.

**Test.** `ObjectCheckTest.SealedFileKeepsItsGeneration`.
