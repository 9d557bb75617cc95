# On older kernels, an unlock overtook a running write-back

Suspected by a model that read the kernel's source, and reproduced in guests with Linux 6.1 and 6.12.

**Symptom.** Without passthrough, a program stored to a mapping under a lock, a write-back began, and the program unlocked. Another mount then read the old bytes, and the write-back landed after the unlock.
By the source, such a write-back could also overwrite a `write` that had returned.

**Cause.** Those kernels write back from a copy, and mark the page as clean at once. An invalidation waits only for pages that are still dirty (`fuse_launder_folio`).

**Fix.** The mount records each write-back when it reads the request. After an invalidation it waits until it has read [the requests queued so far](bug-busy-mount-stalls-writes.md), and then for the write-backs in that range.
That costs one `poll` per invalidation of a file that is open for writing and may have pages, and on a busy mount a pass through the queue. It misses a write-back that the kernel holds back behind 256 other background requests.

**Test.** `MountLockScopeTest.UnlockWaitsForRunningWriteback`. Without the fix it fails on 6.1 and 6.12, but not on newer kernels.
