# A repeated import finished from an empty mount point

Found by a model that tested the operator's tools.

**Symptom.** Repeated before its source was mounted again, an import exited with 0, and published 192 of 5,000 files with the mount point's mode.

**Cause.** The mark of an unfinished import identified the source only by its path.

**Fix.** The mark also holds the inode number and the mtime of the source's top directory, and a repetition needs one of the two to be unchanged. The device number can change at a reboot,
the inode number at each mount of some file systems, and the mtime with a correction of the source. A mark of release 0.2 has neither, and is accepted.

**Test.** `ImportTest.ResumptionRefusesAnotherDirectoryAtTheSourcePath`.
