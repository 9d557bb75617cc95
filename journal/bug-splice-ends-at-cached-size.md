# `copy_file_range`, `sendfile` and `splice` use the cached size (open)

Found by an independent check of the mount. After another mount's write to a file that is already open here, they end early, and the last two can return old bytes.

**Cause.** `generic_copy_file_checks` cuts the length at the cached size, and `vfs_copy_file_range` returns 0 for an empty range before it calls the file system. `filemap_splice_read` does the same, and serves cached pages.
A call at the cached end therefore sends no request, so the mount can neither answer nor fail it. Linux 6.12.124 makes `fuse_splice_read` honor `direct_io`; 7.3 does not.

**Options, judged from the source.**

| Option | Obstacle |
| --- | --- |
| Raise the size in the request for the last bytes | It misses an append after that request. A notification would also wait for the page that the request has locked. |
| Keep the cached size too large | It is also the offset of an append, and the end of a mapping. |
| Recall the cached size from all readers before each write returns | [Built for mapped pages](mount-page-writeback.md). For every open, each append would wait some milliseconds for every `tail -f`, and 10 s for a paused one. |

An `open`, `stat` or lock raises the size, so close-to-open consistency holds. While a proxied `O_RDWR` descriptor is open, so do a recall and the read of the last page, and a recall drops outdated pages.

**Tests.** `MountCachedSizeTest.CopyFileRangeIncludesRemoteAppend` and `SendfileIncludesRemoteAppend` are expected to fail.
