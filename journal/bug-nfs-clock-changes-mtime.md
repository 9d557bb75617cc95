# The clock of an NFS server changed mtimes

Found by a model that tested the mount in virtual machines. With the server's clock ahead, a file lost the mtime that `cp -p` had set, at its close or at the next open for writing. The same false write could remove set-ID bits.

**Cause.** The first settlement of a new file predicts the object's state, and an import stores none, so the object's mtime is unknown. The next settlement then compared that mtime with the inode's ctime, which is from another clock.

**Fix.** While the mtime is unknown, a settlement only records it. No write is missed, because each writer settles before its first change. That settlement can end in an accepted conflict, which used to store nothing; it now records the mtime too.

**Test.** `LibraryMtimeTest.ObjectFromALaterClockKeepsTheMtimeOfAnUnchangedFile`, and the mount model of `make test-nfs`.
