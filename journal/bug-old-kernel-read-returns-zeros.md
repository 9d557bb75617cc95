# Before Linux 6.6, a read at the end of a growing file can return zeros (open)

Found by a model that checked the mount.

**Symptom.** A preempted read gets zeros. Just after an append through an `O_RDWR` descriptor, a read can also find its bytes in place of another mount's append.

**Cause.** Those kernels cannot map a descriptor with `direct_io`, so reads use the page cache. By the source, `filemap_read` keeps using a page that the mount has dropped.

**Attempt.** Invalidating the pages before the size rises [still gave zeros](mount-page-cache.md#options) in 2 reads during 20,000 appends. From Linux 6.6 on, `direct_io` on every description fixes it.

**Test.** None: it needs an older kernel.
