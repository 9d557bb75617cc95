# Before Linux 6.16, the wait for queued write-backs leaves a mapping outdated

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that tested the mount. It is a regression of [the wait for queued write-backs](bug-unlock-misses-queued-writeback.md), which is kept because the overwritten data that it prevents is worse.

**Symptom.** Without passthrough, 14 processes stored unchanged bytes to their mappings and called `msync` in a loop, while 4 GiB of another mapping were cached. Another mount's `pwrite` to an unrelated mapped file returned after a timeout,
and the mapping kept showing the old bytes after further writes. With 768 MiB it only stalled. It was shown only on a newer kernel with `setarch --uname-2.6`, which selects the code for kernels before 6.16.

**Cause (by the source).** The renewal of the tokens [waits for unrelated write-backs](bug-unlock-waits-for-unrelated-writebacks.md). A write-back without changes reports no progress, so the writing mount marks the tokens as unresponsive and skips them.

**Fix.** None was tried. The wait could report progress while the write-backs advance, and have a tighter bound.

**Test.** None: it needs the code for an older kernel, gigabytes of cached pages and a sustained load.
