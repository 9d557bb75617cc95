# `sendfile`, `splice` and some calls of `copy_file_range` use the cached size (open)

**Since 0.4,** a file that is also open with `O_RDWR` is not affected, because of [write capabilities](mount-capabilities.md). The recalls below are those of release 0.3.

Found by a model that checked the mount. After another mount's write to a file that is already open here, they end early, or return old bytes. At the end of a growing file they rarely return zeros.
[Most calls of `copy_file_range` are fixed](bug-copy-file-range-copies-old-bytes.md).

**Cause.** These paths of the kernel send no request, so the mount can neither answer nor fail the call.

| Call | Path |
| --- | --- |
| `copy_file_range` at the cached size | `generic_copy_file_checks` cuts the length to 0, and `vfs_copy_file_range` returns before it calls the file system. |
| `copy_file_range` to another mount | `__fuse_copy_file_range` returns EXDEV before its request, and the kernel splices. |
| `sendfile`, `splice` | `fuse_splice_read` calls `filemap_splice_read` even with `direct_io`. That stops at the cached size, and serves cached pages. Linux 6.12.124 honors `direct_io`; 7.3 does not. |
| Zeros | `filemap_splice_read` takes its pages, and then reads the size. If that has grown meanwhile, it delivers the zeroed rest of a page that the mount has already dropped. |

So a right answer requires that the size and the pages change before the other mount's `write` returns, or that no page stays cached.

**Attempt, removed.** The mount dropped each page right after it had delivered it. It cannot do so earlier, because the page is locked until the reply, and so the next call can overtake it.
In 5,000 rounds of a remote `pwrite` and a `sendfile` on a loaded machine, 2,586 still returned old bytes, against 4,999. Five passes of `sendfile` over 32 MiB took 2.6 s instead of 0.016 s. The size stayed outdated.

**Other options, judged from the source.**

| Option | Obstacle |
| --- | --- |
| Raise the size in the request for the last bytes | It misses an append after that request. |
| Keep the cached size too large | It is also the offset of an append, and the end of a mapping. |
| Recall the cached size from all readers before each write returns | [Built for mapped pages](mount-page-writeback.md). For every open, each append would wait some milliseconds for every `tail -f`, and 10 s for a paused one. |
| Fail the READ of a splice with EINVAL | It breaks programs without a fallback to `read`, and a call at the cached size still returns 0. |
| A permission event of fanotify | It needs `CAP_SYS_ADMIN`, would also stop every `read`, and comes after `copy_file_range` has cut its length. |

An `open`, `stat` or lock raises the size, so close-to-open consistency holds, and `cp` and `cat` miss nothing that was written before their `open`.
While a proxied `O_RDWR` descriptor is open, a recall and the read of the last page also raise it, and a recall drops outdated pages.
So `copy_file_range` keeps such a file's pages, and copies old bytes after a change by a mount of 0.2, which recalls nothing. Dropping them for each copy would [lose a concurrent read into a mapping](bug-recall-drops-pinned-pages.md), even with a single mount.

**Tests.** In `MountCachedSizeTest`, `CopyFileRangeFromCachedSizeIncludesRemoteAppend`, `SendfileIncludesRemoteAppend` and `SendfileShowsRemoteOverwrite` are expected to fail. The zeros are a race inside the kernel, and have no test.
