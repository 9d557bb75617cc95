# Before Linux 6.6, a read at the end of a growing file can return zeros (open)

Found by a model that checked the mount.

**Symptom.** A preempted read gets zeros. Just after an append through an `O_RDWR` descriptor, a read can also find its bytes in place of another mount's append.

**Cause.** Those kernels cannot map a descriptor with `direct_io`, so reads use the page cache. By the source, `filemap_read` keeps using a page that the mount has dropped.

**Attempt.** Invalidating the pages before the size rises [still gave zeros](mount-page-cache.md#options) in 2 reads during 20,000 appends. From Linux 6.6 on, `direct_io` on every description fixes it.

The same can happen on any kernel with `--cache-seconds`, through a descriptor that was opened while the file had no writer.

| Option after 0.4 | Outcome |
| --- | --- |
| `direct_io` on those kernels too, or only for a file that has a writer | Rejected: `fuse_file_mmap` then refuses every `MAP_SHARED`, also a read-only one, so SQLite's WAL mode, LMDB and NumPy would fail in plain use. |
| Between the invalidation and the raise, wait until each reader has run or sleeps | Built, and removed: on Linux 6.1 it still gave zeros in 2 of 7824 reads, so that explanation is incomplete or wrong. Without `--cache-seconds` the mount knows those threads, because a read beyond the cached size first sends a getattr. It delayed each raise by up to two clock ticks per running reader. |
| Reproduce it on Linux 7.3, with `CANOPY_HIDES_DIRECT_IO_MMAP` | Failed: eight readers on two cores of a loaded machine got no zeros in 25,000 reads during 192,000 appends. |
| Reproduce it on Linux 6.1, in an emulated guest | Ten readers that follow another mount's appends of 7 bytes got zeros in 2 of 9,724 reads, and in a second run in none of 8,344. |

**Test.** None: no run reproduces it reliably.
