# On NFS, a copy of an object read old pages, and a delegation kept an old size (open)

Found by two models that tested the mount in virtual machines.

- On NFS 4.1, a copy for a snapshot failed with ENOSPC. Another host appended and synced. The repeated copy had zeros in place of that record.
- Two mounts on one host used two superblocks of one export. After a snapshot, one reported and settled a size from before the other's append.

**Cause.** The source and the destination of a copy were opened without `O_DIRECT`. The code assumed that an open revalidates the page cache, but Linux defers that while the host has the file open for writing and its last I/O was buffered.
Such an open also accepts a delegation. The other superblock is the same NFS client, so its writes recall nothing, and under a delegation even a forced `statx` returns the cached size.

**Fix.** `DataDirectory` opens every regular file with `O_DIRECT` on NFS, which also declines a delegation from version 4.1 on. A temporary file clears the flag afterwards: nobody else writes it, it is synced before it gets its name, and no later read uses its pages.

| Option | Result |
| --- | --- |
| `POSIX_FADV_DONTNEED` before each copy | Is advisory, and leaves the delegation. |
| Refusing `nosharecache` | Different mount options also give two superblocks. |
| `O_DIRECT` for the destination too | Each 64 KiB of a copy, and each 4 KiB of a sparse one, would wait for the server's disk. |

**Cost.** Without a server-side copy, as before NFS 4.2, the source is read in requests of 64 KiB without readahead.

**Test.** `test_repeated_copy_has_the_append_of_another_host` and `test_two_superblocks_of_one_host_agree_on_the_size` of `make test-nfs`.
