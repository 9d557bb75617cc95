# ".." in a symlink led to the former parent

Found by a model that tested the mount. After another mount had moved the working directory, a symlink to `../state` opened the file in the former parent.

**Cause.** The mount corrected dentries only for `..` in the path of the system call.

**Fix.** It does the same before it returns a relative target to a call that follows it, unless the call's paths start at the mount's root. This needs the caller's system call.

**Cost.** One request per level that such a target ascends.

**Test.** `MountRemoteRenameTest.DotDotInSymlinkFollowsMove`.
