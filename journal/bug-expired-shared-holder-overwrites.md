# The write of an expired shared holder overwrites the next writer

Found by a model that tested the mount on NFS 4.

**Symptom.** A host was cut off during a `pwrite` under a separate lock file. After its session had ended, another host got that lock, wrote the same bytes and synced them. The first write then arrived, and replaced them.

**Cause.** A mount asked about a holder's session only after a conflict, and shared capabilities do not conflict. Only the background eviction, seconds later, made the next writer fence.

**Fix.** A write beside other possible holders begins only if none of their sessions had expired at its call.

- Each holder has the list of the mounts that write at offsets. `CheckSession` now returns how long a session cannot expire, so a mount asks about each at most every 11 s with the default timeout.
- If one has ended, the writer evicts it and takes the file over. So does a lock on the file.
- The lists must be complete. So a mount's first write waits until each holder has acknowledged `kWriterJoined`, or has expired. The `open` still waits only 100 ms.

**Options.**

| Option | Outcome |
| --- | --- |
| Check the holders at each grant | A mount that keeps its capability sends no request. |
| Check after each granted lock | A request per lock and open file, and another host or a scheduler can be the one that learns of the expiry. |
| Fetch the holders periodically | The interval must be half of the least timeout of any mount, 0.5 s. A sole writer would pay too, and would wait for its file's shard. |
| Shared capabilities for disjoint ranges | A request for each new range of a strided write. |
| Complete lists, and leases on other sessions | Chosen. A sole writer sends nothing. |

**Cost.** One read of the session table per other writer and lease. A paused or crashed shared holder delays another mount's first write until its session ends, as an exclusive one does.
A write waits while the shard of another writer's session is unavailable. After a holder's crash, the remaining ones need the space for a copy at their next write, instead of at their next grant.

**Tests.** `SharedHolderTest`.
