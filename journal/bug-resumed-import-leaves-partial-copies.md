# A resumed import left partial copies

Suspected by a model that tested the operator's tools.

**Symptom.** Files named `*.import` stayed in the data directory, and `fsck` warned of each.

**Cause.** A resumed import removes a file that has changed or left the source. Its partial copy is named after its inode number, so nothing visited it again.

**Fix.** The copy is removed before the file.

**Test.** `ImportTest.ResumptionRemovesPartialCopies`.
