# A read into a shared mapping is lost if its pages are dropped meanwhile (open)

Found by a model that tested the mount. It is fixed for `read`, `pread` and their vectored forms from a Canopy file, and open for the calls under [Remaining](#remaining).

## Symptom

A program passes a shared mapping of a Canopy file as the buffer of a `read`, and calls `msync`. Every call succeeds, but the file lacks the bytes.

| Trigger | Lost in 0.4 |
| --- | --- |
| Two hosts fill disjoint rows of 8 MiB of a `numpy.memmap` with `readinto` | 12 to 14 of 24 rows |
| One mount, on which another thread maps the file every 5 ms | 39 of 300 reads |
| The same with `SEEK_DATA` | 37 of 300 reads |

## Cause

A read with `direct_io` pins its destination before it sends the request (`fuse_get_user_pages`), and the reply fills the pinned pages. `invalidate_inode_pages2_range` removes a page from the file
whatever its reference count, so the bytes reach a page that is never written back. A recall does that, and so does each `mmap` of a `direct_io` descriptor (`fuse_file_mmap`), without a request.

## Fix

Before the reply, the mount stores the bytes itself with `process_vm_writev`, which faults in the current pages, and reads them back. That call pins too, so it is repeated until they are equal.
A page that shows the bytes is dirty or written back, and no invalidation discards a dirty page. The reply then copies the same bytes into the pinned pages, whether or not they still belong to the file.

A wrong address would corrupt the caller, so the mount stores only if all of these hold:

- The thread sleeps in a read whose descriptor has this mount's device and the request's inode. That is checked again before each store of 64 KiB.
- The call's range contains the request's. For `read` and `readv`, it starts at the position in `/proc/TID/fdinfo`, which the kernel advances only after the call.
- The address is in a shared writable mapping of a Canopy mount.

The source and the mapping can be on different mounts of one host. So a mount that may have mapped pages holds a lock on a byte of `/dev/fuse`, and the others trace their readers only while that exists.

A model that tested this fix found that a mapping without `PROT_READ` then failed each read, because `process_vm_readv` refuses it. Such pages are read back through `/proc/TID/mem`;
if the kernel forbids that (`proc_mem.force_override`), the read fails with EIO. If a seccomp filter forbids the store, the caller counts as untraceable.

`SEEK_DATA` and `SEEK_HOLE` no longer drop pages. They count each page that may be dirty as data. A first version reported no holes at all then, so `cp` read the whole of a sparse database.

## Cost

- Each direct read: one `fcntl`.
- While any mount of the host has pages of a file that is open with `O_RDWR`, as for SQLite's WAL index: three reads of `/proc` per read request, four for `read` and `readv`.
- A read into such a mapping: two more copies and its page faults. A fatal signal does not end such a fault, so in an outage the caller can be unkillable.

## Options

| Option | Outcome |
| --- | --- |
| A recall drops only the written range | Built for 0.3, and still [in use](mount-capabilities.md). It cured overwrites of other pages (21 of 234 reads lost before, 0 of 296 after), but no other trigger. |
| Page faults recall only their range | Not built. It needs several exclusive holders, and the `mmap` trigger would remain. |
| Defer a drop while a direct read is in flight | Not built. The kernel pins the pages before the mount learns of the read, and `mmap` asks nobody. |
| Fail a read whose destination is unknown | That is every read of io_uring, AIO and untraceable callers on a host with one mapped file. |

## Remaining

The read can still be lost if it comes from io_uring, AIO, a 32-bit program or an untraceable caller, through an overlay, or with `O_DIRECT` from another file system.
Nor do two mounts know of each other if they have different `/dev/fuse` nodes or mount namespaces.

By Linux's `fs/fuse/file.c`, the mount cannot act in these cases. `fuse_read_args_fill` sends an offset and a size but no address, and an asynchronous caller has left its system call.
With `O_DIRECT` from another file system and a concurrent `mmap`, the pin, the invalidation and the copy all happen without a request, and no interface shows a page's pin count.
Only descriptors without `direct_io` would avoid that invalidation, and those [return zeros](bug-old-kernel-read-returns-zeros.md).

## Tests

`MountMappedReadTest`, of which `AsynchronousReadSurvivesRecall` expects the remaining failure; `MountPageRecallTest.RecallOfSamePageKeepsReadIntoMapping` and `GrowthKeepsReadIntoMapping`.
The `mappings` workloads of `mount_model_test` now read into their mappings, beside a thread that maps the file.
