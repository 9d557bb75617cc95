# A mount serves the pages of an expired capability (open)

Found by two models that tested the mount.

**Symptom.** A host was partitioned in both directions beyond its session, and another one wrote a file that the first had open with `O_RDWR`. During the partition, mappings and `sendfile` returned the old bytes.
After it, so did the first lock or `open`, and 45 of 60 locked increments overwrote another.

**Cause.** Only a recall, or a periodic check that needs a new lease, removed mappable pages. A lock and an `open` assumed that the capability still covered them.

**Fix.** Two parts, because a stopped process or clock defeats the first.

- When the lease ends, the mount removes all mappable pages, and their next fill waits for a new lease.
- A lock, an `open` and `copy_file_range` compare the inode's generation with the grant's, and wait until the pages of a lost grant are gone. That needs neither a request nor a clock: after an expiry, any other mount's write starts a generation.

**Options.** The kernel invalidates a range in ascending order, and waits for the write-back of each dirty page, which waits for the lease. So one invalidation per file would keep every page behind the first dirty one.

| Option | Outcome |
| --- | --- |
| Write back shortly before the lease ends | Fails if the storage is cut off too, as it usually is. |
| Fail those write-backs | An outage of all servers would lose stores. |
| Keep their bytes in the mount | Reads, fills and `fsync` would all have to know of that second cache. |
| One page at a time, with another thread whenever one blocks | Chosen. Beyond 4,096 blocked pages in a mount, the later pages of their files stay until the partition ends. |

Waiting for `check_grant` in the lock would have missed a stopped clock, and a grant whose asynchronous invalidation is still running.

**Cost.** In an outage of over half the session timeout, accesses to `O_RDWR` mappings wait, as writes do. No request.

**What remains.** A stopped mount process cannot remove pages, so its mappings are outdated until it continues.

**Tests.** `MountPartitionTest.CleanPagesEndWithTheLeaseAlsoBehindDirtyPages`, `LockAndOpenAfterAnExpiryShowRemoteWrites`, `StoreSurvivesAnExpiryWithoutTakeover`, `CapabilityTest.RefreshedInodeRevealsTheLossOfAGrantDespiteAStoppedClock`.
