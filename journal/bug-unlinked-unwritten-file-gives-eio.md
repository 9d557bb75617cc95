# An unlinked file that was never written gave EIO (open)

Found by a model that tested the mount.

**Symptom.** A file from the library or `mknod` was opened read-only and unlinked. `flock`, `read` and `close` failed with EIO.

So does a `futimens` or `fchmod` of such a descriptor, which [at first gave ESTALE](bug-reclaimed-file-gives-estale.md).

**Cause.** The servers erase such an inode with its last link, and an open for reading registers only after a few seconds.

**Fix.** A removal on any mount leaves an orphan, like that of a written file. The first fix, a registration before the removal, covered only the mount that had the file open.

After another client's removal, the periodic registration no longer marks the file as lost, unless the lease has lapsed since the open: only an inode without contents can have been erased.

**What remains.** After the library's removal within those seconds, a lock still gives EIO, and so does each later call. Locks local to the mount would have two holders.
Registering in each such open was built and undone: it [made opens fail](bug-open-of-replaced-file-gives-estale.md), which is worse.

**Tests.** `MountOpenFileTest.UnwrittenFileOutlivesItsRemovalOnTheSameMount`, `UnwrittenFileOutlivesItsRemovalOnAnotherMount` and `MountExpiryTest.UnwrittenFileIsReadableAfterAnotherClientsRemoval`; `UnwrittenFileCanBeLockedAfterRemovalByTheLibrary` is expected to fail.
