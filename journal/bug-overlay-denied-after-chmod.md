# An overlay refused permitted calls after a chmod (open)

Found by a model that tested the mount's permissions. A caller with the mounter's uid but fewer capabilities got EACCES for a copy-up or a search, once the mount had seen the lower inode's mode or owner change. Release 0.2 permitted it.

**Cause.** Overlayfs uses its mounter's credentials. Neither the request nor `/proc/TID/status` shows that if the uids are equal.

**Fix.** Before the mount refuses root, or a caller in a nested user namespace, for lack of a capability, it looks for overlayfs in the caller's kernel stack. If that is there, the caller has every capability for the ids that its namespace maps.
The kernel's own check still precedes this one. A mount without `CAP_SYS_ADMIN` cannot read the stack, and refuses the call.

**Test.** `DefaultMountAuthorizationTest.OverlayCopiesAFileWhoseOwnerHasChanged`.

**Open.** Nor can a mount that may not trace the caller (`proc_pid_stack`). A request carries only the fsuid, the fsgid and the thread id (`fuse_get_req`), and `/proc/TID/status` shows `real_cred`, which `override_creds` leaves unchanged.
`OverlayOfUntraceableCallerCopiesAFileWhoseOwnerHasChanged` is expected to fail.
