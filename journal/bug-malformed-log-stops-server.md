# A malformed log entry stops every server that stores it (open)

Found by the fuzzer of the log, which computes valid checksums. No fault is known to cause such an entry.

**Symptom.** The server does not start, so its other replicas are down too. If only one server is affected, start it with an empty data directory.

**Rejected on paper.** The cause would be a bug that all three replicas share. Discarding only that replica, as for a damaged checkpoint, lets each server truncate the shared log, which
turns an outage that a corrected build ends into the loss of the shard. Keeping the replica's entries without running it would stop the truncation until the disk is full.
Quarantining the whole log would cost two neighbouring shards their majority.

**Tests.** `MalformedLogTest.ServerRecoversItsOtherReplicas` is expected to fail.
