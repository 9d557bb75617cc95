# `backup create` replaced a file that appeared while it ran

Found by a model that tested the operator's tools.

**Symptom.** Two overlapping commands with one file name both succeeded, and the first backup was gone.

**Cause.** The name was checked only at the start, and the final rename replaces.

**Fix.** The writer creates the name exclusively just before the rename. A crash between the two leaves an empty file, which `verify` refuses.
`RENAME_NOREPLACE` does not exist on NFS.

**Test.** `BackupFileTest.KeepsAFileThatAppearsDuringTheBackup`.
