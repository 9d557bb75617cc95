# The repetition of an import that was killed at its end discarded users' writes

Found by a model that tested the operator's tools.

**Symptom.** The command was killed after it had opened the destination and before it removed its mark. Users wrote there. The repetition replaced their files with the source's, bypassing the trash.

**Cause.** The owner, the xattrs, the mode and the mark are separate requests, and a repetition assumed that nobody had entered.

**Fix.** Before the first of them, the mark gets a publication field. A repetition that finds it walks nothing, and only repeats those requests. It refuses to finish an adoption without `--adopt`, because it may no longer replace objects. That costs one more commit per import.

A backup from during an import also brings the mark back, as does a mark of 0.4. So a repetition reports a file that has been written in the cluster instead of replacing it.

A model that tested the first fix found two faults:

- It took a content version above 1 as the sign of a write, but a file that is saved by a rename has 1 too. An import now sets 12 bits of its objects' salts to a tag, and replaces version 1 only with that. Another file has the tag with a probability of 2^-12. A separate version for imported files would be exact, but adds bytes to each inode. The changed files of an import that 0.4 began are reported.
- A failed xattr of the top left the publication field, so the next run skipped the walk and succeeded. Now the field follows all xattrs but the access ACL, which is the first change that admits anybody, and a failure of that removes the field again.

Taking an open destination as published was rejected: an operator may have opened an incomplete one to look at it.

**Tests.** `ImportTest.ResumptionKeepsChangesAfterACrashAtAnyStepOfThePublication`, `ResumptionKeepsFileThatWasWrittenInTheCluster`, `ResumptionKeepsFileWithOneSettlement`, `ResumptionWalksTheSourceAfterAFailedXattrOfTheTop`.
