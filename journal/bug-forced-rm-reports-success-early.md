# `fs rm -rf` left a tree through which its argument passed

Found by a model that tested the fixes of `rm` and the trash. No release has the bug.

**Symptom.** `fs rm -rf /job/run/bin/../../run` removed only `bin`, and exited with 0.

**Cause.** Each round verifies the path of the top directory. After the removal of `bin`, that looked like a rename, whose ENOENT `-f` suppresses.

**Fix.** The command first resolves the symlinks and `..` of its argument. Verifying the top by a handle of its parent would miss the rename of an ancestor.

**Cost.** One sequential `readlink` per ancestor of each directory argument. Errors name the resolved path.

**Test.** `FsCommandsTest.RemovesTreeThatItsPathPassesThrough`.
