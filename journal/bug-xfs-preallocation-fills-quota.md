# On XFS, a quota charged closed files up to twice their size

Found by a model that tested the clients. Files of 17 MiB reached a quota of 400 MiB at 221 MiB. A copy for a snapshot made the excess real.

**Cause.** XFS allocates blocks after the end of a growing file, and releases them at or after its last close. A settlement stored `st_blocks` before that, and the quota took the excess for an `fallocate`.

**Fix.** If an object has 64 KiB more than its size needs, the mount asks whether `fallocate` can have reserved them. On XFS that sets `FS_XFLAG_PREALLOC`, with which XFS also keeps the blocks. NFS cannot reserve blocks after the end, whatever its server's file system is. Otherwise the count is limited to the size, and a copy omits the excess.

Recording the reach of each `fallocate` in the inode would work on any storage, but needs a new field and a commit before each such call.

**Cost.** One `statfs`, and on XFS one `ioctl`, per settlement of such an object. A sparse file can still report speculative blocks up to its size, which a quota charges anyway. A stored count is corrected by the file's next settlement.

**Test.** `MountStorageKindsTest.XfsReportsOnlyTheRequestedPreallocation`.
