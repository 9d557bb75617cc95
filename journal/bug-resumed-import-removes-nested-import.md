# A resumed import deleted the files of a nested import

Found by a model that tested the [fix for files without contents](bug-resumed-import-publishes-unreadable-files.md). No release has the bug.

**Symptom.** An import into `/projects/volume` ran while that into `/projects` was resumed. Both exited with 0, and 780 of 6,000 files existed.

**Cause.** The resumed run removed each file without an object, and a running import creates entries before objects.

**Fix.** Before it removes a file, the run reads the import marks of its ancestors, and then looks for the object again. Reading the mark on entering a directory would miss an import that starts during the walk.

**Cost.** One request per ancestor of a file without an object.

**Test.** `ImportTest.ResumptionKeepsFilesOfNestedImport`.
