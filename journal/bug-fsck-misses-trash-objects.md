# fsck did not check the objects of files in the trash

Found by a model that tested the operator's tools.

**Symptom.** `fsck --data-directory` printed `clean` although a file in the trash had lost its object.

**Cause.** It skipped every inode without a link, because a mount may be deleting an orphan's object.

**Fix.** It checks and settles an inode that has a retention. After a difference it reads the inode again, because the file may have been purged meanwhile.

**Test.** `ObjectCheckTest`: `ReportsMissingObjectOfFileInTheTrashUntilItIsPurged` and `SettlesFileInTheTrash`.
