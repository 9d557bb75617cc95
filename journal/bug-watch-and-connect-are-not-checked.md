# A watch or a connect relied on the kernel's check alone (open)

Found by a model that tested the mount. With a client key, root could watch a file of mode 0600 or connect to such a socket. While a file was written, any user could watch it after another mount's `chmod`.

**Cause.** The kernel knows nothing of root squash, and [can check an old mode](bug-chmod-ignored-while-file-is-written.md). These calls send only a getattr, and the mount did not know their arguments.

**Fix.** The mount also reads the paths of `inotify_add_watch`, `fanotify_mark`, `connect`, `sendto` and `sendmsg`, and refuses their getattr. Models that checked this fix found more such calls:

- A path through `/proc/PID/fd`, `cwd` or `root`, or with `..` before the mount point. The mount now resolves those as the caller does, which also lets it prefetch them.
- A path without a component in the mount: the mount point, `/proc/self/fd/N` itself, `AT_EMPTY_PATH` and `fchdir`. The mount compares the inode at which it ends with that of the getattr.
- `sendmmsg`, which has a path per message. No walk checks a socket or FIFO on its way, so every getattr of one is checked, whatever the path.

**Still open.** `fuse_permission` calls `fuse_perm_getattr`, which drops the access mask, so its request equals that of a `stat`, which must succeed. It sends `FUSE_ACCESS` only without `default_permissions`,
and then nothing for a watch, a socket or a FIFO. So only `/proc` tells the check, and no fix exists for a caller that the mount may not trace.

A path that reaches the mount through another FUSE or a network file system stays unresolved too, because the mount must not wait for those. Checking every getattr of such a call would refuse permitted calls:
that of a directory may be a search, and an overlay checks its lower file for reading when its caller asks for writing (`ovl_permission`).
So with a client key the mount checks a regular file, outside an overlay also for writing, and a directory that the caller may not search. Only a searchable directory remains.

**Tests.** `MountUnforwardedCallTest.ClientKeySquashesRootInInotifyWatch`, `InConnectAndSendmsg`, `InPathThroughProc`, `InPathThatAscendsToTheMount` and `AtMountPointAndDescriptor`; `DefaultMountAuthorizationTest.RemoteChmodDeniesAWatchWhileTheFileIsWritten`.
`MountUnforwardedCallTest.ClientKeySquashesRootInPathThroughAnotherFuseMount` and `MountUntraceableCallerTest.ClientKeySquashesRootInInotifyWatch` are expected to fail.
