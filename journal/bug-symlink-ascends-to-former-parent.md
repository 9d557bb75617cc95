# ".." in a symlink led to the former parent (open)

Found by a model that tested the mount. After another mount had moved the working directory, a symlink to `../state` opened the file in the former parent.

**Cause.** The mount corrected dentries only for `..` in the path of the system call.

**Fix.** It does the same before it returns a relative target to a call that follows it, unless the call's paths start at the mount's root. This needs the caller's system call.

A model that checked this fix found that it missed `..` after a symlink, as in `link/../state`, and paths through `/proc`, as in `/proc/self/cwd/link`. `READLINK` does not tell the rest of the path, but the prefetch
has joined it to the target, so the mount now counts the levels of that path. It also [resolves the links of `/proc`](bug-watch-and-connect-are-not-checked.md).

**Cost.** One request per level that such a path ascends.

**Still open.** The dentry cannot move if a call such as `rmdir` has given the directory [a second node](bug-directory-lock-lost-after-move.md), root squash hides the new path, or the directory has left the mounted subtree.
Returning an error was tried, and [broke symlinks that resolve correctly](bug-symlink-fails-if-dentry-cannot-move.md).

The mount cannot see the `..` of a caller that it may not trace. So at that caller's getattr of a directory that has ever been renamed, it compares the parents whenever the ctime is new. The same three cases remain.
If the move overlaps that caller's own rename into the new parent, the mount's lookup waits for the caller's lock, and gives up after 5 s (from the code; not seen).

**Tests.** `MountRemoteRenameTest.DotDotInSymlinkFollowsMove`, `DotDotAfterSymlinkFollowsMove`, `DotDotInPathThroughProcFollowsMove` and `DotDotInSymlinkFollowsMoveAfterMkdirInNewPath`, and `MountUntraceableCallerTest.DotDotFollowsMove`.
`DotDotInSymlinkFollowsMoveAfterRmdirOfNewPath` is expected to fail.
