# The kernel checks former permissions after a discarded reply

Found by a model that compared the manual with its promises.

**Symptom.** A `stat` is in progress while another mount changes a directory's mode from 0755 to 0700. After the `chmod` has returned, another user, whom the mount may not trace, opens `.` or `..` in it.
That caller's `access` of a FIFO succeeds in the same way. After the opposite change, any caller gets EACCES.

**Cause.** The kernel applies the reply to the `stat`, and then discards the newer reply to the getattr of the permission check (`fuse_change_attributes`). No later request follows in these calls.

**Fix.** No notification sets a mode. So before it reports new permissions, the mount [repeats a getattr of its own](bug-written-file-keeps-old-mode.md) until the kernel has applied one. The kernel then discards every older reply.
In 0.3 that needed a path, whose lookup can wait for the caller's lock, so it covered only files that were being written. `open_by_handle_at` finds any cached inode without a lookup. A `stat` of a file skips the barrier.

That call needs `CAP_DAC_READ_SEARCH`, and 0.4 served every user without it. Such a mount now serves only its own user, who can read its key anyway, and refuses to start with `allow_other`.
The kernel's check for that ignores `setfsuid`, so the mount also refuses the getattr of another uid.

Refusing to start every such mount of root was rejected, because containers lack that capability by default, and often have one user. `CAP_SYS_PTRACE` and `CAP_SYS_ADMIN` are not required:
without them, calls [fail safely](bug-watch-and-connect-are-not-checked.md).

**Tests.** `MountRequestOrderTest.SearchOfDotAndDotDotSeesRemoteChmodDuringStat` and `UntraceableAccessSeesRemoteChmodDuringStat`. `AccessSeesRemoteChmodDuringStatOnMountWithoutCapabilities` and `MountTest.MountThatCannotEnforcePermissionsServesOnlyItsUser`.
