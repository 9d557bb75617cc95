# A repair removed the name of a file that survived in the trash

Found by a model that tested the operator's tools.

**Symptom.** A salvage took an inode back to before its `trash restore`. The file was then neither in the tree nor in the trash.

**Cause.** The repair treated every name of an inode without links as dangling.

**Fix.** An inode with a retention gets its links back. An orphan without one does not, because a mount may be deleting its object.

**Test.** `RecoveryTreeTest.KeepsNamesWhoseInodesSurviveOnlyInTheTrash`.
