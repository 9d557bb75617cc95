# With passthrough, a store to a mapping outlasts its lock

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that checked the mount. After a mount's lock had expired, a store to its mapping changed the next holder's data.

**Cause.** `backing_file_mmap` in Linux 6.12 replaces the mapping's file with the object (`vma_set_file`). From then on no fault or store reaches FUSE, and its notifications affect only the FUSE inode's pages.
Linux has no call that revokes another process's mapping, short of truncating the file.

**Options, judged from the source.**

| Option | Obstacle |
| --- | --- |
| No passthrough for a file that gets locked | The choice is made at the open, before any lock, and all opens of an inode must agree (`fuse_file_io_open`). |
| No passthrough for `O_RDWR` | The same rule. It also exposes each mapping to [two other losses](bug-dirty-page-undoes-remote-write.md) that need no fault. |
| Replace the object with a copy at the expiry | The valid mappings and passthrough descriptors of all mounts would stay on the old one. |
| Keep the lock while the object is mapped | A read lease shows only that some process can write the object, and the contender is one. |

**Attempt.** The eviction of a lock was made to wait [like that of a writer](bug-mapping-changes-sealed-file.md). The contender, whose own descriptor is writable, then never got the lock. Finding the holder's mappings in `/proc` would not suffice, because its descriptor
can still be mapped without a request. Each fence of the object itself, such as the immutable flag, also stops the next holder's mapping of the same inode.

With `--passthrough off`, the write-back fails instead.

**Test.** `MountLockScopeTest.ExpiredHolderCannotStoreToItsMapping` is expected to fail.
