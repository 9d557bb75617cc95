# A container lost its bind-mounted input (open)

A known issue of 0.4 for `O_PATH` descriptors. A model that ran batch jobs reached it with bubblewrap. It is fixed unless the mount misses the lookup.

**Symptom.** A container had a file as a bind mount, and did not have it open. Another host replaced the file with `rsync`, and 35 s later `cat` failed with ESTALE.
After another client's rename, the same happened [two minutes later](bug-path-descriptor-stale-after-rename.md).

**Cause.** The kernel sends no request for an `O_PATH` open or a bind mount, so the mount did not register the file, and its object was reclaimed.

**Fix.** The mount reads the system call at the lookup of a regular file. For `mount`, `open_tree` and an open with `O_PATH`, it counts the file as open. No request marks the end of such a reference either, so the mount checks
after a second, and then at intervals of a quarter of the reference's age, up to a minute. The reference lasts while the calling process has a descriptor of the inode, or `mountinfo` shows a mount of the file in any mount namespace.
A mount whose dentry has been invalidated is matched by its former name.

| Option | Outcome |
| --- | --- |
| Keep a bind mount's file until the kernel forgets it, and invalidate its dentry after its removal | The first version. A model that tested it found that cached dentries outlast the unmount: their objects' descriptors accumulated until the whole mount gave ENFILE, and a third name kept a removed file for good. |
| The same for a descriptor | Rejected: glibc's `lchmod` opens each file with `O_PATH`, so `tar` and `rsync` would leave millions registered. |
| Invalidate the dentry of a linked file | Rejected: its descriptors and mounts would show `(deleted)`, and could not be mounted again. |

**Cost.** A few reads of `/proc` per such lookup. A reference that lasts 8 s costs two commits, like any open file. Each check reads two links of `/proc` for every process of the host, which is why the first version avoided it. After its end, the space of a removed file returns later by up to a quarter of its age.

**Open.** The mount misses a reference of an untraceable caller, one in a sealed tree, one whose name the kernel has cached with `--cache-seconds`, a descriptor that only another process still has, and a mount namespace without a process.
Each reference can hold a descriptor, so it also omits descriptors or bind mounts beyond 1/16 of its `RLIMIT_NOFILE`.

**Tests.** `MountRemovedInodeTest.BindMountKeepsContentsAfterRemoteReplacement`, `EndedBindMountsDoNotExhaustDescriptors`, `EndedBindMountDoesNotKeepContentsUnderOtherNames` and `PathDescriptorKeepsContentsAfterRemoteRemoval`; `UntraceablePathDescriptorKeepsContentsAfterRemoteRemoval` is expected to fail.

**Also open,** found by a model that tested this fix, and without a test: after a local and then a remote rename, the mount table shows a name that the reference does not know, so a later removal gives ESTALE.
