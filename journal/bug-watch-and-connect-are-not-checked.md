# A watch or a connect relied on the kernel's check alone (open)

Found by a model that tested the mount. With a client key, root could watch a file of mode 0600 or connect to such a socket. While a file was written, any user could watch it after another mount's `chmod`.

**Cause.** The kernel knows nothing of root squash, and [can check an old mode](bug-chmod-ignored-while-file-is-written.md). These calls send only a getattr, and the mount did not know their arguments.

**Fix.** The mount also reads the paths of `inotify_add_watch`, `fanotify_mark`, `connect`, `sendto` and `sendmsg`, and refuses their getattr. Nothing tells it the check of a caller that it may not trace (`fuse_permission`).

**Still open.** A model that checked this fix found that `sendmsg` was missing, and two cases that remain. `sendmmsg` has a path per message, and a getattr does not tell which one the kernel resolves.
For a path through `/proc/PID/fd`, the mount does not know where the walk enters it. It could check every getattr of a non-directory during such a call, but an overlay sends the same getattr
with its mounter's credentials, so that would refuse permitted calls. This was not attempted.

**Tests.** `MountUnforwardedCallTest.ClientKeySquashesRootInInotifyWatch` and `ClientKeySquashesRootInConnectAndSendmsg`; `DefaultMountAuthorizationTest.RemoteChmodDeniesAWatchWhileTheFileIsWritten`.
`MountUnforwardedCallTest.ClientKeySquashesRootInPathThroughProc` is expected to fail.
