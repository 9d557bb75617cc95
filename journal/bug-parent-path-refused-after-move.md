# ".." failed with EACCES after a move (open)

Found by a model that tested the clients. Another mount had moved the working directory into a directory of root with mode 0711, and this mount had a client key.

**Cause.** To correct `..`, the mount lists the new parent for the directory's name. Root squash forbids that, and the error became that of the call.

**Fix.** The call fails with ESTALE, as documented for a dentry that the mount cannot move, until the new path is looked up.

**Open.** `follow_dotdot` follows `d_parent` without a request, and only a lookup of the new name moves a dentry (`d_splice_alias`), so the mount needs that name. The directory's record has it, but a server cannot tell
a process's working directory from a handle that a key has constructed. Returning it would let any client key list the renamed subdirectories of a directory that only root may list, which is worse than the error.

**Test.** `MountTest.ParentIsNotDeniedAfterMoveIntoUnlistableDirectory`, whose expectation of success fails.
