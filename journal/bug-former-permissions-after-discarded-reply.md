# The kernel checks former permissions after a discarded reply (open)

Found by a model that compared the manual with its promises.

**Symptom.** A `stat` is in progress while another mount changes a directory's mode from 0755 to 0700. After the `chmod` has returned, another user, whom the mount may not trace, opens `.` or `..` in it.
That caller's `access` of a FIFO succeeds in the same way. After the opposite change, any caller gets EACCES.

**Cause.** The kernel applies the reply to the `stat`, and then discards the newer reply to the getattr of the permission check (`fuse_change_attributes`). No later request follows in these calls.

**Why it has no fix.** The mount refuses the getattr if it can read the caller's path, which the first test confirms for `.` and `..`. By the code, it misses a final `.` after `..`.
Otherwise [the request equals that of a `stat`](bug-watch-and-connect-are-not-checked.md). No notification sets a mode, so only [getattr calls of the mount's own](bug-written-file-keeps-old-mode.md) could correct it.
Those need a path to the inode, whose lookup can wait for a lock that the caller holds. They were not extended from files that are being written to all inodes.

**Tests.** `MountRequestOrderTest.SearchOfDotAndDotDotSeesRemoteChmodDuringStat` and `UntraceableAccessSeesRemoteChmodDuringStat` are expected to fail.
