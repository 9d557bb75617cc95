# The kernel refuses a new owner's fchmod (open)

Found by a model that tested the mount. After another mount's `chown`, the new owner's `fchmod` fails with EPERM until the next `stat`.

**Cause.** `chmod_common`, `notify_change` and `fuse_setattr` send no request, and `fuse_do_setattr` starts with `setattr_prepare`, which checks the cached owner.

**No fix exists in a mount.** It gets no request during the call, and no notification changes the cached owner: `fuse_reverse_inval_inode` only marks it as outdated, which `setattr_prepare` ignores. The owner would have to change before the other mount's `chown` returns, so that call would wait for every mount, which
[no server may do](../docs/architecture.md#invariants). `fuse_do_setattr` skips the check only without `default_permissions`, and then nothing checks FIFOs and sockets ([options](mount-permissions.md#what-the-kernel-decides-alone)).
Refreshing open files periodically would only shorten the error.

**Test.** `DefaultMountAuthorizationTest.NewOwnerCanChangeAnOpenFile`, which is expected to fail.
