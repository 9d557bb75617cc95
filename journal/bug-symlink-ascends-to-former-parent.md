# ".." in a symlink led to the former parent (open)

Found by a model that tested the mount. After another mount had moved the working directory, a symlink to `../state` opened the file in the former parent.

**Cause.** The mount corrected dentries only for `..` in the path of the system call.

**Fix.** It does the same before it returns a relative target to a call that follows it, unless the call's paths start at the mount's root. This needs the caller's system call.

**Cost.** One request per level that such a target ascends.

**Still open.** Found by a model that checked this fix; 0.2 has all three cases.

- The dentry cannot move, because a call such as `mkdir` has given the directory [a second node](bug-directory-lock-lost-after-move.md), root squash hides the new path, or the directory has left the mounted subtree.
  Returning an error was tried, and [broke symlinks that resolve correctly](bug-symlink-fails-if-dentry-cannot-move.md).
- `..` follows the symlink, as in `link/../state`. The mount counts the levels of the call's path and of the target separately, and `READLINK` does not tell the rest of the path.
  Their sum is an upper bound, but would make a walk wait for the shards of ancestors that it never visits.
- The path leads through `/proc`, as in `/proc/self/cwd/link`, so the mount does not know where it starts.

**Tests.** `MountRemoteRenameTest.DotDotInSymlinkFollowsMove`; `DotDotInSymlinkFollowsMoveAfterMkdirInNewPath` and `DotDotAfterSymlinkFollowsMove` are expected to fail.
