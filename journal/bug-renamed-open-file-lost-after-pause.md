# A renamed open file is lost after a pause of its mount (open)

Found by a model that tested the mount.

**Symptom.** A file was created and renamed while it stayed open, and its mount then paused for 155 s. `fsync` and `close` failed with EIO.

**Cause.** Only the mount's registration, 4 to 8 s after the open, makes the inode a separate record. Until then its handle depends on a forwarding record, which expires.

**Fix.** After its own rename, a mount computes the handle that the inode has under the new name. A call that fails with ESTALE tries that handle, and the one of the latest lookup.
The old one comes first, because it stays valid if the inode is separate. That costs no request unless a call fails.

**Still open.** Another client's rename, until this mount looks up the new name. Making an inode with a writer separate at its rename was built and reverted: it missed files that were synced or not yet written,
and [tied files to the shard of their temporary name](bug-open-rename-needs-former-shard.md). The other designs are those for [unregistered references](bug-path-descriptor-stale-after-rename.md).

**Tests.** `MountExpiryTest.RenamedOpenFileSurvivesLongPause` and `RenamedSeparateInodeKeepsItsHandle`; `OpenFileThatAnotherClientRenamesSurvivesLongPause` is expected to fail.
