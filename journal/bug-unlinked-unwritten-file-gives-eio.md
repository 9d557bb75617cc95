# An unlinked file that was never written gave EIO (open)

Found by a model that tested the mount.

**Symptom.** A file from the library or `mknod` was opened read-only and unlinked. `flock`, `read` and `close` failed with EIO.

**Cause.** The servers erase such an inode with its last link, and an open for reading registers only after a few seconds.

**Fix.** A mount registers such an open file before it unlinks or replaces it, for one commit.

**What remains.** A removal by another client within those seconds still gives EIO. Locks local to the mount would have two holders.
Registering in each such open was built and undone: it [made opens fail](bug-open-of-replaced-file-gives-estale.md), which is worse.

**Tests.** `MountOpenFileTest.UnwrittenFileOutlivesItsRemovalOnTheSameMount`; `UnwrittenFileOutlivesItsRemovalOnAnotherMount` is expected to fail.
