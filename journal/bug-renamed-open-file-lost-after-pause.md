# A renamed open file is lost after a pause of its mount

Found by a model that tested the mount.

**Symptom.** A file was created and renamed while it stayed open, and its mount then paused for 155 s. `fsync` and `close` failed with EIO.

**Cause.** Only the mount's registration, 4 to 8 s after the open, made the inode a separate record. Until then its handle depended on a forwarding record, which expires.

**Fix.** A rename makes the inode separate if it has a writer. A file that is closed before its rename still moves with its name.
The servers do not know of a descriptor that has not written before it is registered, so that case belongs to [unregistered references](bug-path-descriptor-stale-after-rename.md).

**Cost.** A file that is renamed while it is being written stays tied to the shard of its former name.

**Test.** `MountExpiryTest.RenamedOpenFileSurvivesLongPause`.
