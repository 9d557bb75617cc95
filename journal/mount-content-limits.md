# The known issues of contents: what was fixed, and what forces the rest

After [write capabilities](mount-capabilities.md), four known issues of the mount still lost data, and ten gave wrong answers about contents.

## Fixed

| Bug | Change | Evidence |
| --- | --- | --- |
| [Queued write-backs](bug-unlock-misses-queued-writeback.md) before Linux 6.16 | A handover waits until fewer requests are active than the kernel's limit, or a release of its own has passed the queue | See that entry |
| An untraceable `RWF_APPEND` overwrote another mount's zeros, or left a gap after its truncation | A write that may be such an append fails with ESTALE, unless it fills a hole | `UntraceableAppendFlagKeepsRemoteZerosAndLeavesNoGap` |
| [A cached read passed the end](bug-cached-read-passes-end-after-append.md) | A short fill waits until the kernel has the smaller size | 18 of 606 reads through `O_RDONLY` were wrong, then 0 of 1,907 |
| Before 6.6, a write-back between the kernel's copy of an `RWF_APPEND` and its request overwrote another mount's append, without an error | The kernel queries `security.capability` between its choice of the offset and that copy. From then until the request, a write-back that changes bytes beyond the oldest usable size fails | Found by reading `fuse_fill_write_pages`. `WritebackDuringCachedAppendKeepsRemoteAppend` failed in its first run |
| Before 6.6, any `write` while the mount lowered the kernel's size failed the stores to the last page with EIO | Only a write beyond the new size does, because the kernel may have zeroed its bytes | `RandomConcurrentChangesOfDisjointBytesAreKept/Cached` failed in 3 of 400 runs on few cores. In 256 of them, pages were marked 33 times; then never in 384, which all passed |

In 0.3, a write without a lock could begin 8 s after the lease, and so after the wait of a salvage. In 0.4 every write needs the lease (`WriteWithoutLockNeedsTheLeaseForWhichASalvageWaits`).

**Why a hole is exempt.** A host that writes a file from offset 0 always writes at its cached size. So when another host starts its own range further on, that write looks like an outdated append.
Refusing it would fail most shared checkpoints from io_uring and AIO.

**Wrong guess: `SEEK_HOLE` alone can tell a hole from appended zeros.** It reports whole blocks. With untraceable callers, 13 of 70 rounds of the model's `ranges` then failed with ESTALE, and none of 64 had before.
So the release of a capability now reports the highest offset at which that mount has written four zeros (random data often has one), and the inode keeps it for its other writers only. Zeros above it are a hole.
Below it, for a write of under four bytes, and after a takeover, the storage must report the hole. A gap in the registration raises that offset to the settled size; distrusting every offset after a gap still failed 8 of 196 rounds, and now none of 710 fails. A mark on the object would have cost most binary files a request to the storage, and a notice can be lost.

**Wrong guess: an outdated size is always where a write began.** A model that tested the mount overlapped an `fstat` with appends of 1 MB of zeros, which cached a size inside a record: 33 of 60 files were damaged.
So a mount reports the last four adjacent zeros anywhere in its writes, at the cost of a `memrchr` over each. Untraceable writers of such data get ESTALE if they race in ranges smaller than a block.
Zeros that were stored through a mapping still count as a hole, and the maker of a hole can later overwrite an append that has filled it.

**Not built for the racing `RWF_APPEND` before 6.6.** Raising the kernel's size only under the inode lock would hide the copied bytes. But a fill must raise it while the append holds that lock and waits for the fill's page.
Failing the append in the query would make most racing appends fail. Repairing the page in place would silently undo a store to those bytes, which now gets EIO.
In the mode of those kernels, 8 of 46 rounds of the model's `logs` failed with that flag, and 0 of 56 without it. So the model omits it there.

## What remains

Lines are from Linux 6.12.124, in `fs/fuse/file.c` unless they name a file. NFS is version 4.2 with two mounts of one export on that kernel. ceph-fuse is 16.2.15 on Linux 7.3.
Each result is that of 10 equal runs, after the other mount's `close`; those in parentheses are inferred from the source.

| Case | What forces it | NFS | ceph-fuse |
| --- | --- | --- | --- |
| [`syncfs`](bug-syncfs-does-not-sync.md) does not sync | `fuse_sync_fs` returns without a request (`fs/fuse/inode.c:730`) | (Right) | (The same code) |
| [A direct read into a mapping](bug-recall-drops-pinned-pages.md) is lost | An invalidation ignores pins (`mm/truncate.c:574`), and a request does not name its destination | (The same call drops a changed file's pages) | (The same code) |
| `sendfile` and `splice` end early | `filemap_splice_read` stops at the cached size (`mm/filemap.c:2934`). Only a notice to every reader could raise it, which [slowed appends 4.5 times](write-capabilities.md#options) | Ends early | Ends early |
| They return old bytes | A cached page needs no request. [Dropping each at once](bug-splice-ends-at-cached-size.md) left half of the answers wrong | Old bytes, also for `read` | Right: a write waits for every reader |
| `copy_file_range` at the cached size | It returns 0 before the file system is called (`fs/read_write.c:1556`) | Returns 0 | Returns 0 |
| An io_uring or AIO read ends early | `fuse_direct_IO` returns 0 at the cached size (3081). Linux 7.3 sends every asynchronous read of a `direct_io` descriptor there | Ends early; right with `O_DIRECT` | Right for AIO |
| The offset after an append | It is the cached size (`fs/read_write.c:1777`), and a reply has only a count | The same, and the append overwrites the other one | As NFS |
| A descriptor after an `unseal` | A cached read sends no request (1070). `auto_inval_data` would, but excludes `explicit_inval_data` (`fs/fuse/inode.c:1303`), so each new mtime would drop mapped pages. Close-to-open holds | Old bytes, for any descriptor | No seals |
| `sync_file_range` hides a failed write-back | If the kernel knew the error, `fuse_flush` would return before its request (548), and a `close` would keep its locks | (Right) | (Reports only what fails before its own cache) |
| SIGBUS for an appended page | `filemap_fault` checks the cached size (`mm/filemap.c:3322`) | SIGBUS | SIGBUS |
| ESTALE at an outdated size | A request lacks `RWF_APPEND` (1103), so it equals that of a `pwrite` | `pwrite` is right, and `RWF_APPEND` overwrites | As NFS |
| There, `RWF_APPEND` fills a hole, and `RWF_NOAPPEND` appends | The same line. Refusing the second would fail every append to a shared log | `RWF_NOAPPEND` is right, because appends overwrite | As NFS |
| Before 6.6, zeros at the end of a growing file | `direct_io` excludes shared mappings (2521 of 6.1), and `filemap_read` takes its pages before the size (`mm/filemap.c:2783`, 2795 of 6.1) | (The same code) | (The same code) |
| Before 6.6, a racing `RWF_APPEND` shows in the wrong page | The kernel copies its bytes before the request (1231 of 6.1) | They are also stored there | As NFS |

## The kernel functions behind each case

"Read-only" means that the mount does not have the file open with `O_RDWR`. The causes are in `fs/fuse` of Linux unless they name another file.

| Where | Case and effect | Cause |
| --- | --- | --- |
| Read-only | A `copy_file_range` that starts at the size of the last `open`, `stat`, lock or such copy on this mount returns 0, and one to another mount ends there. So does an io_uring or AIO read. The file offset after an append also follows that size. | The kernel uses the cached size without a request (`generic_copy_file_checks`, `fuse_direct_IO`). |
| Read-only | `sendfile`, `splice` and a `copy_file_range` to another mount can return what the last `open` or lock saw. They and any `copy_file_range` rarely return zeros at the end of a growing file. | `fuse_splice_read` uses the cached size and pages even with `direct_io`. Linux 6.12.124 has a fix. |
| Read-only, or after a missed announcement | A mapped page that another mount has appended can raise SIGBUS until the next `fstat`, `open` or lock. | `filemap_fault` in `mm/filemap.c` checks the cached size. |
| All | A fault on the last page can raise SIGBUS while another mount truncates the file and extends it again. | The kernel zeroes its pages only some time after it has lowered the size (`fuse_change_attributes`), so the mount must refuse that page. |
| io_uring, AIO, or a caller that the mount may not trace | An `RWF_APPEND` at an outdated size fills a hole that another mount has just made there. An `RWF_NOAPPEND` write at an outdated size is appended. | A request has neither flag (`fuse_write_flags`). |
| All | A `read` from Canopy or with `O_DIRECT` into a shared mapping can be lost if the mount drops those pages meanwhile: for another mount's write of them or on both sides of them, its change of the size, page fault or lock, or a local `SEEK_HOLE`. Read into other memory, and copy. | The read pins its destination, and `invalidate_inode_pages2_range` (`mm/truncate.c`) also removes pinned pages. |
| Before 6.6 | At the end of a growing file, a preempted read can get zeros. During an append with `RWF_APPEND`, or with `O_APPEND` from `fcntl`, at an outdated size, a read can find its bytes in place of another mount's, and a store to that page fails with EIO. | A descriptor with `direct_io` cannot be mapped shared, so reads use the page cache, where `filemap_read` keeps using a dropped page. |
| All | `close` returns shortly before the `flock` or OFD lock that it releases is gone. | `RELEASE` is asynchronous (`fuse_file_release`). |
