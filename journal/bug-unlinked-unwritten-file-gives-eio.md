# An unlinked file that was never written gave EIO

Found by a model that tested the mount.

**Symptom.** A file from the library or `mknod` was opened read-only and unlinked. `flock`, `read` and `close` failed with EIO.

**Cause.** The servers erase such an inode with its last link, and an open for reading registers only after a few seconds.

**Fix.** A read-only open registers such a file at once. If its tree was sealed then, the mount does so before it unlinks or replaces the file.
Locks local to the mount would have had two holders.

**Cost.** Two commits for each such open, which also waits for the session's lease.

**Tests.** `MountOpenFileTest.UnwrittenFileOutlivesItsRemovalOnTheSameMount` and `UnwrittenFileOutlivesItsRemovalOnAnotherMount`.
