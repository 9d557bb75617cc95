# fsck reported lost contents during an import

Found by a model that tested the fixes of restore, salvage and the controllers.

**Symptom.** `fsck --data-directory` reported hundreds of `missing_object` problems, and none after the import.

**Cause.** An import stores an inode before its object, and registers no writer.

**Fix.** A missing object is a warning while an import holds the lock of an ancestor. After an interrupted import it remains a problem, as it does if fsck may not read `import.lock`.
This costs one lookup per directory on the paths of suspected files.

**Tests.** `ImportTest.FsckReportsMissingObjectOnlyAfterTheImportHasStopped`.
