# `RWF_APPEND` from an untraceable caller overwrites an append

**Fixed in 0.4** by [write capabilities](mount-capabilities.md), except [at an outdated size](bug-flag-at-outdated-size-is-ignored.md). The rest describes release 0.3.

Found by a model that checked the mount. The write goes to the size that this mount last saw, over another mount's append.

**Cause.** In Linux 6.12, `generic_write_checks` replaces the offset with the cached size, without a request. `fuse_write_flags` sends the flags of the description, O_DSYNC and O_SYNC, but not `IOCB_APPEND`.
So this call and a `pwrite` at the cached size send the same request, and need different results. Only the caller's registers or memory differ, so no fix exists without the right to read them.
[For io_uring, even that right is not enough](bug-ring-append-overwrites-append.md).

**Options, judged from the source.**

| Option | Obstacle |
| --- | --- |
| Tell the two apart by the inode's lock, with `FOPEN_PARALLEL_DIRECT_WRITES` | `fuse_dio_wr_exclusive_lock` is exclusive for an append, but also for each write that passes the cached size. |
| Raise the cached size, and make the kernel repeat the call | A reply cannot be ERESTARTSYS (`fuse_dev_do_write`), and an io_uring worker does not repeat EAGAIN. |
| Fail a write at the cached size if the object is longer | Two hosts that run `echo > file` at once, or write their own regions of one file, send exactly that. |
| Passthrough for writes | Only on local storage, and the writes would [outlive locks](mount-contents.md#the-data-path). |

`O_APPEND` is not affected.

**Test.** `MountCachedSizeTest.UntraceableAppendFlagKeepsRemoteAppend` is expected to fail.
