# Locks on directories and special files are local (open)

Found by a model that tested the mount. Two mounts can each hold an exclusive `flock` on one directory or FIFO.

**Cause.** `fuse_dir_operations` in `fs/fuse/dir.c` has neither `flock` nor `lock`, and `init_special_inode` gives a FIFO the operations of a pipe. Without those members, `fs/locks.c` takes a local lock and calls no file system.

**No fix exists in a mount.** It gets no request, so it can neither forward the lock nor return an error. Polling `/proc/locks` would find a lock only after it has been granted. NFS has the same limit.

**Test.** `MountLockScopeTest.DirectoryAndFifoLocksExcludeAnotherMount`, which is expected to fail.
