# An `O_PATH` descriptor loses a file that is restored with its directory and removed again

Found by a model that tested the mount. It is a regression of [the reclamation of restored files](bug-restored-file-is-never-reclaimed.md), which is kept because the bug that it fixed is worse. Release 0.2 was not run.

**Symptom.** One mount opens `directory/file` with `O_PATH`, and removes the file and the directory. After `trash restore`, it removes the file again. A purge then deletes the contents, and a reopen of the descriptor fails with ESTALE. It passes if the directory is never removed.

**Cause (by the source).** The restored directory gets a new node, so the file seems to have a second name, and `may_have_aliases` is set. The lookup of the second unlink ends the first retention, and `has_single_dentry` refuses a new one.

**Fix.** A name that this mount has removed has no dentry, so the next one is no alias.

**Test.** `MountRemovedInodeTest.PathDescriptorKeepsContentsAfterRestoreOfItsDirectory`.
