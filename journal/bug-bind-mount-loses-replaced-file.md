# A container lost its bind-mounted input (open)

A known issue of 0.4 for `O_PATH` descriptors. A model that ran batch jobs reached it with bubblewrap. It is fixed unless the mount misses the lookup.

**Symptom.** A container had a file as a bind mount, and did not have it open. Another host replaced the file with `rsync`, and 35 s later `cat` failed with ESTALE.
After another client's rename, the same happened [two minutes later](bug-path-descriptor-stale-after-rename.md).

**Cause.** The kernel sends no request for an `O_PATH` open or a bind mount, so the mount did not register the file, and its object was reclaimed.

**Fix.** The mount reads the system call at the lookup of a regular file. For `mount`, `open_tree` and an open with `O_PATH`, it counts the file as open. No request marks the end of such a reference either, so the mount checks
after a second, and then at intervals of a quarter of the reference's age, up to an hour:

| Reference | Ends |
| --- | --- |
| A descriptor | When `/proc/PID/fd` no longer has the inode. If that process then has a mount of that name, as after a `mount` of `/proc/self/fd/N`, it counts as a bind mount. |
| A bind mount | When the kernel forgets the node. Once the file has no link, the mount invalidates its dentry, so that this follows the last unmount. |

| Option | Outcome |
| --- | --- |
| Treat a descriptor like a bind mount | Rejected: glibc's `lchmod` opens each file with `O_PATH`, so `tar` and `rsync` would leave millions registered. |
| Invalidate the dentry of a linked file | Rejected: its descriptors and mounts would show `(deleted)`, and could not be mounted again. |
| Search all mount namespaces | Rejected: that reads `/proc` for every process of the host. |

**Cost.** Two reads of `/proc` per such lookup. A reference that lasts 8 s costs two commits, like any open file, and a bind mount one request per check. After its end, the space of a removed file returns later by up to a quarter of its age.

**Open.** The mount misses a reference of an untraceable caller, one in a sealed tree, one whose name the kernel has cached with `--cache-seconds`, and a descriptor that only another process still has.

**Tests.** `MountRemovedInodeTest.BindMountKeepsContentsAfterRemoteReplacement` and `PathDescriptorKeepsContentsAfterRemoteRemoval`; `UntraceablePathDescriptorKeepsContentsAfterRemoteRemoval` is expected to fail.
