# A malformed log entry stopped every server that stored it

Found by the fuzzer of the log, which computes valid checksums. No fault is known to cause such an entry.

**Symptom.** The server did not start, so its other replicas were down too.

**Cause.** Recovery treated every malformed record as fatal. A bug that all three replicas share could cause one, and discarding the replica would then turn an outage that a corrected build ends into the loss of the shard.

**Fix.** The replica starts [before that entry](bug-salvage-discards-valid-log-prefix.md) and not intact, but the log store keeps its catalog row, checkpoint and entries until the replica's first new record. That comes only from a primary that has sealed
two intact replicas, or from a salvage. As a candidate, such a replica adopts no other log. Uncommitted entries are checked too, because they would stop the process at their commit.

**Cost and limits.** While a shard has no two intact replicas, its entries prevent the truncation of the shared log, so salvage it or run a corrected build before the disks fill.
A running server still stops when it applies such an entry. A malformed catalog, checkpoint or sequence of indexes still prevents the start.

**Tests.** `MalformedLogTest`.
