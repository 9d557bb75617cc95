# getcwd is outdated after another mount's move (open)

Found by a model that tested the mount. It returns the former path until this mount looks up the new one.
That can overwrite data: after another host's `mv current archived; mkdir current`, a job wrote to `$(realpath FILE)`, which was the next run's output.

**Cause.** The system call in `fs/d_path.c` follows `d_parent` under `rcu_read_lock`, and calls no file system.

**No fix exists in a mount.** It gets no request, so it cannot even return an error. The dentry would have to move before the other mount's rename returns, so each rename would wait for every mount, which
[no server may do](../docs/architecture.md#invariants). Polling would only shorten the error, and the mount is not told which directories are working directories. NFS has the same limit.

A second check of the source found only `d_unlinked` and `prepend_path` in that call. The later `open` of the outdated path equals a valid one, so the mount cannot refuse that either.

**Test.** `MountRemoteRenameTest.GetcwdFollowsMove`, which is expected to fail.
