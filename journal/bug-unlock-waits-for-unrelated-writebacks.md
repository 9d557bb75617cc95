# Before Linux 6.16, an unlock or another mount's write waits for unrelated write-backs

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that tested the mount. It is a regression of [the wait for queued write-backs](bug-unlock-misses-queued-writeback.md), which is kept because the overwritten data that it prevents is worse.

**Symptom.** Without passthrough, 4 to 6 processes stored to their mappings and called `msync` in a loop, while another `O_RDWR` mapping had at least 256 MiB of clean pages.
On Linux 6.12, the unlock of an unrelated mapped file took 53 s and returned only after the writers had stopped; before that change it took at most 6.8 s. On a newer kernel with `setarch --uname-2.6`, another mount's 8-byte `pwrite` took 25 s.

**Cause.** While the queue stays full, the wait ends only after as many write-backs as the mount has baselines. That count includes clean pages, 262,144 per GiB, so the wait also covers write-backs that start later.

**Fix.** None was tried. The bound could be the number of pages under write-back, or the marker could pass through the kernel's `bg_queue`.

**Test.** None: it needs the code for an older kernel and a sustained load.
