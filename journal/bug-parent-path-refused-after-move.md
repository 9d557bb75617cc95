# ".." failed with EACCES after a move

Found by a model that tested the clients. Another mount had moved the working directory into a directory of root with mode 0711, and this mount had a client key.

**Cause.** To correct `..`, the mount lists the new parent for the directory's name. Root squash forbids that, and the error became that of the call.

**Fix.** The call fails with ESTALE, as documented for a dentry that the mount cannot move, until the new path is looked up. Success would need a reply with the directory's name,
which the protocol lacks, and which would show a client key a name that it may not list.

**Test.** `MountTest.ParentIsNotDeniedAfterMoveIntoUnlistableDirectory`.
