# A relative symlink failed although its target was reachable

Found by a model that checked the fix of [`..` in a symlink](bug-symlink-ascends-to-former-parent.md); no release had it. After another mount had moved a working directory, and a `mkdir` had used the new path,
a symlink to `../../shared` always failed with ESTALE. With a client key, a symlink that left a bind mount failed with EACCES if the caller could not search a directory above the bind mount's source.

**Cause.** `READLINK` returned every error of the correction of the dentries. But the kernel's walk may reach a common ancestor of both parents, or leave a bind mount, which the mount cannot see.

**Fix.** `READLINK` ignores ESTALE, ENOENT and EACCES of the correction.

**Cost.** If the dentry cannot move, `..` in a symlink leads to the former parent, as in 0.2.

**Tests.** `MountRemoteRenameTest.SymlinkReachesCommonAncestorFromOutdatedDentry` and `SymlinkLeavesBindMountBelowUnsearchableDirectory`.
