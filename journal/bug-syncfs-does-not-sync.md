# `syncfs` does not reach the mount (open)

Found by a model that checked the mount. `sync` and `syncfs` succeed while the mount is stopped.

**Cause.** `fuse_sync_fs` returns 0 without a request unless `fc->sync_fs` is set. In Linux 6.12 only virtiofs sets it, and from 6.18 on also `fuseblk`. So the mount cannot even return an error.
A later protocol version adds `FUSE_HAS_SYNCFS` for root's mounts. The newest kernel at hand, 7.3 with protocol 7.46, does not offer it in its INIT request, so support for it could not be tested.

**Options.** `fuseblk` needs root and a block device per mount, and helps only from 6.18 on. Syncing every write would make each one wait for the disk.

**Attempts.** A sync of each write, measured with `O_DSYNC` in one run on a loaded machine, lowered writes of 4 KiB from 14,900 to 340 a second, and would not cover mappings. A dirty page that the mount keeps as a signal does not work either:
`syncfs` returned while the mount was stopped and a mapped page was dirty, because `sync_inodes_sb` only wakes the flusher for `SB_I_NO_DATA_INTEGRITY`.

A dirty inode would make the flusher wait for a request, but FUSE dirties an inode only with the write-back cache, which no shared file can use.

**Fix for closed files.** A model that ran ordinary programs showed that `sync -f result.bam` left all 1,024 pages of a closed file dirty. Without a signal, the only exact design is that a closed file is durable already:

- A `close` after a change, and a `truncate` by path, sync the object before they return. A failure fails the `close`.
- A mapping can outlast its descriptors. Its later stores are synced at the release, which follows `munmap` at once but asynchronously. That leaves a gap of one sync.

Starting the write-back at the close without waiting would only shorten the gap.

**Failed attempt.** The first version closed the gap of `munmap` too: once a descriptor had been closed, each write-back synced before its reply. A model that tested the fix counted 2,049 syncs for one `mmap` beside 8 MiB of dirty pages, because an invalidation writes back one page at a time and waits for each. A write-back does not show whether `munmap` has caused it.

| Storage | Cost of a close after a change |
| --- | --- |
| Local | One `fdatasync`. The listed file systems make a new file's name durable with it, so the three directories need no sync. |
| NFS | None |
| Other network storage | One `fdatasync`, and once per open of the object an `fsync` of three or four directories |

A close costs nothing after an `fsync`, or without a change.

**Exposure** of open files. On NFS, `O_DIRECT` has made each returned write durable. On local storage, `sync` also syncs the data directory's file system. On Linux 7.3 and ext4, `cachestat` of the object of a 16 MiB file showed:

| Dirty pages of 4,096 after | `syncfs` | `sync` | `fsync` |
| --- | --- | --- | --- |
| `write` | 4,096 | 0 | 0 |
| Stores to a mapping | 4,096 | 4,096 | 0 |

So the `sync` that ends a Cromwell task covers every `write`, unless the storage is itself a FUSE mount. That leaves `syncfs` of an open file outside NFS, and stores to a mapping until just after its `munmap`. NFS syncs both; ceph-fuse has the same kernel code (`fs/fuse/inode.c:730` of 6.12.124).
`fuseblk` would also put a loop device's name in the mount table, which [`mount -a` and remounts](mount-options.md) cannot use.

**Test.** `MountCloseSyncTest` covers closed files. For an open one, `MountUnforwardedCallTest.SyncfsWaitsForTheMount` is expected to fail.
