# A remote chmod was ignored while the file was written

Found by a model that tested the mount. While a job wrote a file, another user opened it after a `chmod 600` on another mount had returned: 36 of 60 opens.

**Cause.** Each completed write raises the inode's `attr_version`, so the kernel discards the attributes of the lookup and the getattr, and checks the old mode. The mount trusted that check.

**Fix.** The kernel's check counts only for a node that has always been reported with the current mode, owner and ACL. Any other node is checked in `src/fuse/kernel/authorization.cc`
against the caller's ids, groups and capabilities. That covers opens, `truncate`, `getxattr` and the search of a directory. `access`, `chdir` and the open of a FIFO send only a getattr,
which the mount refuses if `/proc` shows such a call.

- Each operation needs its own capability, and the caller's user namespace must map the inode's ids. `CapEff` alone is full in any new user namespace.
- Ignoring capabilities for changed nodes would break `chown` followed by `chmod` in a rootless container.
- The servers give uid 0 every capability, so the mount itself refuses root for lack of one. That check is not atomic with the change.

**Cost.** No request to the cluster, except one before a `chmod`, `chown` or `utimes` by root without the capability. A check of a changed node reads `/proc` unless the mode
decides for any groups. A rootless overlay has no capabilities for a changed node.

The kernel could still refuse a call by the old mode, which has [its own fix](bug-written-file-keeps-old-mode.md).

**Tests.** `MountAuthorizationTest.RemoteChmodAppliesWhileTheFileIsWritten`; `CapabilitiesApplyAfterPermissionsHaveChanged` compares the second check with a local file system.
