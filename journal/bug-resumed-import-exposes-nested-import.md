# A resumed import opened an unfinished nested import to all users

Found by a model that tested the operator's tools.

**Symptom.** The destination of an import into a subdirectory changed from 0700 to the source's mode. Users got EIO from its incomplete files.

**Cause.** The outer import reset the attributes and xattrs of every existing directory.

**Fix.** It leaves those of a directory that has an import's mark. That costs one read per existing directory.

**Test.** `ImportTest.ResumptionKeepsFilesOfNestedImport`.
