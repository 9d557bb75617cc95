# A crash during `O_TRUNC` leaves an empty file with its old size

Found by a model that tested the mount.

**Symptom.** Root's mount was killed between the link of an empty generation and its adoption. On the remaining mounts, which had client keys, the file read as empty, `stat` kept its old size, and each later snapshot gave EIO for it.

**Cause.** The crashed writer had been evicted against the old generation. A reader then adopted the new one, which records no size, and its key could not settle a file of root. A reader that crashed after the adoption had the same effect with any key.

**Fix.** If a pending generation is adopted while the file has no writer, it gets one with the session 0. The object then decides the size, also in snapshots, until an eviction stores it.

**Rejected.** A size in `AdoptGeneration` would let a client key set that of root's file. A stored flag for a generation that discards the contents needs a new field of the inode, and misses a copy whose size differs from the last settlement.

**Cost.** Such a file has a writer until a mount that may write it scans, or `fsck --settle` runs.

**Test.** `CapabilityTest.GenerationOfACrashedTruncationStaysUnsettledUntilItsSizeIsStored`.
