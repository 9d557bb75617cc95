# A watch or a connect relied on the kernel's check alone (open)

Found by a model that tested the mount. With a client key, root could watch a file of mode 0600 or connect to such a socket. While a file was written, any user could watch it after another mount's `chmod`.

**Cause.** The kernel knows nothing of root squash, and [can check an old mode](bug-chmod-ignored-while-file-is-written.md). These calls send only a getattr, and the mount did not know their arguments.

**Fix.** The mount also reads the paths of `inotify_add_watch`, `fanotify_mark`, `connect`, `sendto` and `sendmsg`, and refuses their getattr. Models that checked this fix found more such calls:

- A path through `/proc/PID/fd`, `cwd` or `root`, or with `..` before the mount point. The mount now resolves those as the caller does, which also lets it prefetch them.
- A path without a component in the mount: the mount point, `/proc/self/fd/N` itself, `AT_EMPTY_PATH` and `fchdir`. The mount compares the inode at which it ends with that of the getattr.
- `sendmmsg`, which has a path per message. No walk checks a socket or FIFO on its way, so every getattr of one is checked, whatever the path.

**Second fix.** In 0.4, the mount permitted every call whose path it could not read. A model that read the code found that this included io_uring, `openat2` and 32-bit programs on a mount with every capability.
With `--cache-seconds` and in sealed trees, the kernel did not even ask.

`fuse_permission` calls `fuse_perm_getattr`, which drops the access mask, so its request equals that of a `stat`. But the caller's kernel stack tells a `stat`, a search and the final check apart, for every ABI.

- If root, group 0 or a capability could give the caller more than its squashed ids have, the mount reads that stack, and checks what the call can need.
- If the stack is unreadable too, it requires everything that the kernel could grant without a further request. So on a mount without `CAP_SYS_PTRACE`, root cannot `stat` what it may not read, nor search a directory that it may not list.
- The kernel caches the attributes of an inode only if everyone has those rights. The mount answers the other getattrs from its own cache.

| Option | Outcome |
| --- | --- |
| Require all those rights for every unknown call | Rejected: container runtimes search directories of mode 0711 with `openat2`, and libuv can `stat` through io_uring. |
| A table of the 32-bit system calls | Rejected: it differs by architecture, and does not cover io_uring. |
| Recognize a `stat` by the frame `fuse_getattr` | Built, and it refused io_uring's `statx`: that function ends in a tail call. |

**Cost.** With a client key and `--cache-seconds` or a seal, each permission check and `stat` of an inode that not everyone may read costs a request to the mount, but none to the cluster.

**Still open.** These give a wrong answer, but no access: root's `access` of an inode that everyone may read, if the kernel has cached it or the call is unreadable, and `access(W_OK)` from an unreadable call.
Such a caller's open of a FIFO needs both read and write permission.

**Tests.** `MountUnforwardedCallTest.ClientKeySquashesRootInInotifyWatch`, `InConnectAndSendmsg`, `InPathThroughProc`, `InPathThatAscendsToTheMount` and `AtMountPointAndDescriptor`; `DefaultMountAuthorizationTest.RemoteChmodDeniesAWatchWhileTheFileIsWritten`.
`MountRootSquashTest`, `MountIoUringTest.ClientKeySquashesRootInOpenOfFifo`, `MountUnforwardedCallTest.ClientKeySquashesRootInPathThroughAnotherFuseMount` and `MountUntraceableCallerTest.ClientKeySquashesRootInInotifyWatch` cover the second fix.
`MountRootSquashTest.AccessDeniesWritingOfPublicDirectory` expects the remaining failure.
