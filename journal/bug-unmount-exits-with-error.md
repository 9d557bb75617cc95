# An unmount during a request ended the mount with exit code 1

Found by the model that wrote `MountShardOutageTest.ReleasesOtherLocks`, in one run of it. An unmount with hundreds of queued releases gave "Software caused connection abort".

**Cause.** If the connection ends after `fuse_dev_do_read` has dequeued a request, the read fails with ECONNABORTED. libfuse treats only ENODEV as an unmount.

**Fix.** The worker pool treats both alike.

**Test.** None that is deterministic, because the race lies between two spinlocks of the kernel. Every mount test checks the exit code.
