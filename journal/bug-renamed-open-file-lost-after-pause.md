# A renamed open file is lost after a pause of its mount (open)

Found by a model that tested the mount.

**Symptom.** A file was created and renamed while it stayed open, and its mount then paused for 155 s. `fsync` and `close` failed with EIO.

**Cause.** Only the mount's registration, 4 to 8 s after the open, makes the inode a separate record. Until then its handle depends on a forwarding record, which expires.

**Attempt, reverted.** A rename made the inode separate if it had a writer. That missed a file that was synced before its rename, or not yet written, because
those have no writer. And it [tied files to the shard of their temporary name](bug-open-rename-needs-former-shard.md) in plain use.
The other designs are those for [unregistered references](bug-path-descriptor-stale-after-rename.md).

**Test.** `MountExpiryTest.RenamedOpenFileSurvivesLongPause`, which is expected to fail.
