# A removed directory, FIFO or O_PATH file has no record (open)

Found by a model that tested the mount. Through a remaining descriptor or working directory, a change of attributes fails with ESTALE, `fstat` of a directory misses another mount's last change, and an `O_PATH` file cannot be reopened
after another client's removal. That is fixed [for the mount's own](bug-path-descriptor-loses-contents.md), and [for a traceable caller](bug-bind-mount-loses-replaced-file.md).

**Cause.** Only a registered regular file outlives its last name. The kernel sends no request for an `O_PATH` open (`do_dentry_open`) or a FIFO's (`init_special_inode`), so the mount cannot register those.

**Attempt, removed.** After ESTALE, the mount applied a mode to its own copy of a directory or FIFO, unless the caller's system call had a path. `FifoAndDirectoryAcceptFchmod` then passed.
But the SETATTR of `fchmod` equals that of `chmod`, and only ESTALE makes the kernel look up a replaced name again. An untraceable caller's `chmod 600` of a FIFO that another mount replaced during the call succeeded, and left the mode 666.
Restricting it to traceable callers leaves the second row below.

**Options.**

| Option | Why not |
| --- | --- |
| Register every inode that the kernel has looked up | The kernel forgets a name that another mount has removed only under memory pressure, so contents would stay indefinitely. |
| Apply an `fchmod` to the mount's own copy | ESTALE also means a handle that has expired after a rename, and a directory can return from the trash. In both cases a change that succeeded would be lost, which is worse than the error. |
| The same, but only after this mount's own removal | The response to a removal does not identify the inode, so another mount may have renamed it just before. The mount would also need a second implementation of `setattr`. |
| Fail the `fstat` | Programs such as `rm -r` and shells call it on a removed directory. |
| Keep a record of each removed directory | It changes the format and the reclamation, for attributes that no longer grant anything. |

**Tests.** `MountRemovedInodeTest.FifoAndDirectoryAcceptFchmod` and `DirectoryReportsItsLastMode`, both expected to fail.
