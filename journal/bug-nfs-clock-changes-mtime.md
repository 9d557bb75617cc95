# The clock of an NFS server changed mtimes

Found by a model that tested the mount in virtual machines. With the server's clock ahead, a file lost the mtime that `cp -p` had set, at its close or at the next open for writing. The same false write could remove set-ID bits.

**Cause.** The first settlement of a new file predicts the object's state, and an import stores none, so the object's mtime is unknown. The next settlement then compared that mtime with the inode's ctime, which is from another clock.

**Fix.** While the mtime is unknown, a settlement only records it. No write is missed, because each writer settles before its first change. That settlement can end in an accepted conflict, which used to store nothing; it now records the mtime too.

**A second symptom,** found by the mount model on NFS: a write that another mount settled first got the server's time. With that clock 3 s behind, an output was older than its input.

A writing mount now compares the server's clock with the cluster's once a minute, by touching `id`. While they differ, it sets the object's mtime after each write, as on local storage. Converting the time in the settlement would save that request, but needs a new field, and neither `fsck` nor a host with read-only storage could measure the offset.
The trash's retention of a superseded generation also mixed the clocks, and used a cached ctime. It now ends only when the server's clock agrees.

**Cost.** Two to six requests per minute and writing mount, and one per write while the clocks differ. A step of the server's clock is noticed within a minute.

**Test.** `DataDirectorySetTest.DetectsAnotherClockOnlyOfAnNfsServer`, `LibraryMtimeTest.ObjectFromALaterClockKeepsTheMtimeOfAnUnchangedFile`, and the mount model of `make test-nfs`.
