# The repetition of an import that was killed at its end discarded users' writes

Found by a model that tested the operator's tools.

**Symptom.** The command was killed after it had opened the destination and before it removed its mark. Users wrote there. The repetition replaced their files with the source's, bypassing the trash.

**Cause.** The owner, the xattrs, the mode and the mark are separate requests, and a repetition assumed that nobody had entered.

**Fix.** Before the first of them, the mark gets a publication field. A repetition that finds it walks nothing, and only repeats those requests. It refuses to finish an adoption without `--adopt`, because it may no longer replace objects. That costs one more commit per import.

A backup from during an import also brings the mark back, as does a mark of 0.4. So a repetition reports a file that has been written in the cluster instead of replacing it. It knows that by a content version above 1, which misses a file that was imported empty and settled only once.

Taking an open destination as published was rejected: an operator may have opened an incomplete one to look at it.

**Tests.** `ImportTest.ResumptionKeepsChangesAfterACrashAtAnyStepOfThePublication`, `ResumptionKeepsFileThatWasWrittenInTheCluster`.
