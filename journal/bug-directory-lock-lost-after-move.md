# A directory's lock is lost after another mount's move (open)

Found by a model that tested policies. After another mount had moved a locked directory to another parent, `flock -n NEW_PATH` succeeded on the holder's own mount.

**Cause.** The lock belongs to a kernel inode. The mount gave that inode to one lookup of the new path. If the call ended there, as an `open` with `O_CREAT` does, the mount could not know whether the kernel had moved
the dentry, and gave the next lookup [a second inode](mount-renames.md#the-rules-of-nodetable).

**Fix.** Any later call that the kernel retries gets the first inode again: either that is a revalidation, or another attempt at the move. `readlink` and `access` now count as such calls.
The lookup of a `mkdir` of the new path itself fails with EEXIST, which is the result of that call, so it needs no inode.

The kernel also repeats the walk to a parent, and that of `chmod` and every other call that locks no directory. Since 0.4 those lookups get the first inode too.

**Still open.** The second inode remains necessary if the first use is a lookup that the kernel does not retry, that of the last name of an `rmdir`, `mknod` or rename, or that of an unknown call, or an identical repetition of an unconfirmed call, which looks like
the retry. `__d_unalias` only tries its two locks, so with the first inode these calls would fail with ESTALE during any unrelated rename. Refusing the open of the second inode would stop `ls` in that directory while anyone has the first one open.

**Tests.** `MountLockScopeTest.DirectoryLockExcludesLocalProcessAfterRemoteMove`, `DirectoryLockSurvivesMkdirOfItsNewPath`, `DirectoryLockSurvivesMkdirInItsNewPath` and `DirectoryLockSurvivesEachCallThatIsRetried`; `DirectoryLockSurvivesRmdirOfItsNewPath` is expected to fail.
