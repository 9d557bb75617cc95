# A watch or a connect relied on the kernel's check alone

Found by a model that tested the mount. With a client key, root could watch a file of mode 0600 or connect to such a socket. While a file was written, any user could watch it after another mount's `chmod`.

**Cause.** The kernel knows nothing of root squash, and [can check an old mode](bug-chmod-ignored-while-file-is-written.md). These calls send only a getattr, and the mount did not know their arguments.

**Fix.** The mount also reads the paths of `inotify_add_watch`, `fanotify_mark`, `connect` and `sendto`, and refuses their getattr. Nothing tells it the check of a caller that it may not trace (`fuse_permission`).

**Tests.** `MountUnforwardedCallTest.ClientKeySquashesRootInInotifyWatch` and `ClientKeySquashesRootInConnect`; `DefaultMountAuthorizationTest.RemoteChmodDeniesAWatchWhileTheFileIsWritten`.
