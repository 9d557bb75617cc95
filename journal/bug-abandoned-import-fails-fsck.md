# An abandoned import made `fsck` report lost contents

Found by a model that tested the operator's tools.

**Symptom.** After `fs rm -r` of an unfinished import below a trash, `fsck --data-directory` reported 2,760 `missing_object`. Partial `*.import` copies stayed for good.

**Cause.** The files that were never copied went into the trash, whose objects `fsck` checks. Only an import removed partial copies.

**Fix.** A missing object of a removed file is a warning if a removed directory above it has the import's mark. Bypassing the trash instead would make the removal of adopted contents final.
The deletion of an object also deletes its partial copy, with one more `unlink`.

**Test.** `ImportTest.AbandonedImportInTheTrashIsNoProblemForFsck`.
