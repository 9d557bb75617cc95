# On a busy mount, each write took up to half a second

Found by a model that tested [another fix](bug-unlock-overtakes-writeback.md), of which this was a regression.

**Symptom.** Without passthrough, beside 32 readers of another file, an `O_RDWR` descriptor made 2 or 3 writes per second instead of about 1,000.

**Cause.** After each invalidation, the mount waited until the kernel's request queue was empty, for up to 2,000 sleeps.

**Fix.** If the queue is not empty, the mount asks for 0 bytes with `FUSE_NOTIFY_RETRIEVE`. The kernel queues its answer behind the earlier requests, so the wait ends when that answer has been read.

**Cost.** Such a write passes through the queue twice. One run on a loaded machine gave 579 writes per second.

**Test.** `MountLockScopeTest.WritesDoNotWaitForAnEmptyRequestQueue`.
