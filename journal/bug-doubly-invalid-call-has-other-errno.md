# A rename or link that is invalid in two ways has another errno than on ext4 (open)

Found by a model that tested the mount. After another mount's move or removal, such a call fails with EISDIR for ENOTEMPTY, or with EPERM for ENOENT. POSIX permits either error.

**Cause.** The kernel decides from its dentries, and `vfs_rename` and `vfs_link` return before they call the file system.

**Open.** The mount could only fail an earlier request. It cannot tell the kernel that a directory is removed, because `fuse_lookup` turns ENOENT into an absent name. For the rename, it would have to fetch the source's ancestors in each such call,
and return an error that no lookup has. Both would add guesses about the caller's system call to valid calls, for a call that fails anyway, so neither was built.

**Tests.** `MountRemoteRenameTest.RenameOfFileOntoItsNewAncestorFailsAsOnExt4` and `LinkOfDirectoryIntoRemovedOneFailsAsOnExt4`, both expected to fail.
