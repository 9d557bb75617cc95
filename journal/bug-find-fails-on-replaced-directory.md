# `fs find` failed for a directory that was being replaced

Found by a model that tested the fixes of the core and the clients.

**Symptom.** 88 of 150 commands reported `ENOENT` or `ESTALE` for a path that always existed.

**Cause.** The removal of the top directory counted as an error, like its rename.

**Fix.** A removed directory was empty, so its traversal is complete.

**Test.** `TreeWalkerTest.TraversalOfTopDirectoryThatIsReplacedSucceeds`.

**Since 0.4.** `TraversalOfTopDirectoryThatIsReplacedSucceeds` was removed in 971581b5, when `find` [moved to the servers](tree-queries.md).
