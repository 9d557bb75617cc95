# Locks on directories and special files are local (open)

Found by a model that tested the mount. Two mounts can each hold an exclusive `flock` on one directory or FIFO.
That loses data: jobs on two hosts that guarded a counter with `flock DIRECTORY COMMAND` lost half of its increments.

**Cause.** `fuse_dir_operations` in `fs/fuse/dir.c` has neither `flock` nor `lock`, and `init_special_inode` gives a FIFO the operations of a pipe. `pipefifo_fops` lacks both too. Without those members, `flock`, `vfs_lock_file` and `vfs_test_lock` in `fs/locks.c` use the local lists and call no file system.
The file's type alone selects these operations (`fuse_init_inode`), so no flag of an INIT or OPENDIR reply changes them.

**No fix exists in a mount.** It gets no request, so it can neither forward the lock nor return an error. Polling `/proc/locks` would find a lock only after it has been granted. Taking a conflicting local lock on behalf of other mounts has the same gap.
Holding one from every open on would refuse locks that conflict with nothing. NFS has the same limit.
A second check of `fuse_dir_operations`, up to the patches that add `setlease` to it, found no lock member either.

**Test.** `MountLockScopeTest.DirectoryAndFifoLocksExcludeAnotherMount`, which is expected to fail.
