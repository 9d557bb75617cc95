# An unlinked file that was never written gave EIO

Found by a model that tested the mount.

**Symptom.** A file from the library or `mknod` was opened read-only and unlinked. `flock`, `read` and `close` failed with EIO.

**Cause.** The servers erase such an inode with its last link, and an open for reading registers only after a few seconds.

**Fix.** A mount registers such an open file before it unlinks or replaces it, for one commit.

**What remains.** A removal by another client within those seconds still gives EIO. Neither option was built: locks local to the mount would have two holders, and
registering each such open would make the library lose `set_size` of every file that was ever read.

**Test.** `MountOpenFileTest.UnwrittenFileOutlivesItsRemovalOnTheSameMount`; `UnwrittenFileOutlivesItsRemovalOnAnotherMount` is expected to fail.
