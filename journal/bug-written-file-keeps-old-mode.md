# The kernel kept the old mode of a file that was being written (open)

Found by a model that tested the mount. While a file was written, an open could fail with EACCES after another mount's `chmod` had permitted it. An untraceable caller could watch it after a `chmod` had forbidden that.

**Cause.** Each completed write raises the inode's `attr_version`, so `fuse_change_attributes` discards the replies that it overlaps. `fuse_permission` then checks the cached mode.

**Fix.** The mount tracks whether the kernel is known to have the latest mode and owner of a node. If not, and the file is open for writing, a getattr first opens the file's path with `O_PATH`,
and calls `statx` until the kernel's cached permissions equal those of a reply. A setattr would need no repetition, but takes the inode lock, which a waiting write or the caller may hold.

**Cost.** One path lookup and some local requests, once per change by another client. The mount gives up after 10,000 discarded replies, or if the file has no known path, as after its removal.
After another mount's rename, each getattr repeats the failed attempt until the new name is looked up.

A model that checked this fix found that a link of the descriptor then took 5 s: the lookup of the former name waited for the directory lock that the link holds. So a `linkat` with flags gets no refresh.

With `CAP_DAC_READ_SEARCH`, the mount now [opens the inode by its handle](bug-former-permissions-after-discarded-reply.md), which needs no path.

**Open.** Without it, the mount cannot recognize the link of an untraceable caller, which still takes 5 s.

**Tests.** `DefaultMountAuthorizationTest.RemoteChmodGrantsAccessWhileTheFileIsWritten` and `MountOutdatedNameTest.LinkOfDescriptorDoesNotLookUpFormerName`; `UntraceableLinkOfDescriptorDoesNotLookUpFormerName` is expected to fail on such a mount.
