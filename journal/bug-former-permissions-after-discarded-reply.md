# The kernel checks former permissions after a discarded reply (open)

Found by a model that compared the manual with its promises.

**Symptom.** A `stat` is in progress while another mount changes a directory's mode from 0755 to 0700. After the `chmod` has returned, another user, whom the mount may not trace, opens `.` or `..` in it.
That caller's `access` of a FIFO succeeds in the same way. After the opposite change, any caller gets EACCES.

**Cause.** The kernel applies the reply to the `stat`, and then discards the newer reply to the getattr of the permission check (`fuse_change_attributes`). No later request follows in these calls.

**Fix.** No notification sets a mode. So before it reports new permissions, the mount [repeats a getattr of its own](bug-written-file-keeps-old-mode.md) until the kernel has applied one. The kernel then discards every older reply.
In 0.3 that needed a path, whose lookup can wait for the caller's lock, so it covered only files that were being written. `open_by_handle_at` finds any cached inode without a lookup. A `stat` of a file skips the barrier.

**Open.** That call needs `CAP_DAC_READ_SEARCH`. Without it, the mount still refuses the getattr if it can read the caller's path.

**Tests.** `MountRequestOrderTest.SearchOfDotAndDotDotSeesRemoteChmodDuringStat` and `UntraceableAccessSeesRemoteChmodDuringStat`. `AccessSeesRemoteChmodDuringStatOnMountWithoutCapabilities` is expected to fail.
