# References without an open go stale after a rename (open)

Found by models that tested the mount and read reports about other file systems.

**Symptom.** An open FIFO, an `O_PATH` descriptor and a bind-mounted file gave ESTALE two minutes after a rename of the file.

**Cause.** The kernel sends no OPEN for these, so the mount never registers them, and their handles depend on a forwarding record, which expires.

**Fix.** The rename of a FIFO makes its inode separate. A mount [knows the new handle](bug-renamed-open-file-lost-after-pause.md) after its own rename.

The mount now also [registers such a file](bug-bind-mount-loses-replaced-file.md) if it sees the system call at the lookup.

**Still open.** Otherwise, another client's rename of a regular file, until this mount looks up the new name. These designs were rejected on paper:

| Design | Why not |
| --- | --- |
| Separate every renamed inode | Pipelines rename most outputs, and each would need the shard of its temporary name for good. |
| The mount refreshes its handles every minute | It cannot tell such a reference from a cached dentry, so it would read every cached inode; and a pause still loses them. |
| Keep a forwarding record while its inode exists | One more permanent record per rename, and a garbage collection across shards. |

**Tests.** `MountExpiryTest.FifoFollowsItsRename` and `UnopenedInodeFollowsItsRename`; `UnopenedInodeFollowsAnotherClientsRename`, which is expected to fail.
