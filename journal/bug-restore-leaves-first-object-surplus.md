# After a restore, the contents of a file that was empty in the backup were surplus

Found by a model that compared the manual with the promises.

**Symptom.** A library had created the file before the backup. If a `chmod` or a rename preceded its first write, `fsck --settle` left it empty and reported a `surplus_object`.

**Cause.** The salt of such a file's object derives from its ctime at the first write, which the restore had lost.

**Fix.** The [first `--settle` after a recovery](snapshots-after-recovery.md) attaches the objects with a recovered file's inode number, if they all have one salt and were written after its ctime or the backup.
A file that was created since, or an object from before the inode, may have a reused number, and would get another user's contents.

**Test.** `ObjectCheckTest.SettlesFileThatChangedBetweenTheBackupAndItsFirstWrite`.
