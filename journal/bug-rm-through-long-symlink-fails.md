# `fs rm -r` failed through a symlink with a long target

Found by a model that tested the operator's tools.

**Symptom.** ENAMETOOLONG for a short argument. Release 0.2 removed the tree.

**Cause.** The command resolves the symlinks of its argument first, and used the result even if it exceeded the path limit.

**Fix.** It then keeps the argument.

**Test.** `FsCommandsTest.RemovesTreeWhoseResolvedPathIsTooLong`.
