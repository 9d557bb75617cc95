# An overlay refuses permitted calls after a chmod

Found by a model that tested the mount's permissions. A caller with the mounter's uid but fewer capabilities gets EACCES for a copy-up or a search, once the mount has seen the lower inode's mode or owner change. Release 0.2 permitted it.

**Cause.** Overlayfs uses its mounter's credentials. Neither the request nor /proc shows that if the uids are equal.

**Open.** Trusting the kernel's check again would [permit forbidden calls](bug-chmod-ignored-while-file-is-written.md), which is worse.

**Test.** `DefaultMountAuthorizationTest.OverlayCopiesAFileWhoseOwnerHasChanged`, which is expected to fail.
