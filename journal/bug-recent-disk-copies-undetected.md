# Recent copies of all disks go undetected after a restart of the controllers (open)

Found by the model that wrote the commit record.

**Symptom.** All of a shard's disks are replaced by copies under a minute old, and the controllers restart. The shard serves without the later writes.

**Cause.** Only the controllers' memory had the later position.

**Partial fix.** A controller now records the position as soon as the primary is down. That covers servers that stop or fail before the controllers do, for one more write to etcd.
It also records all positions after SIGTERM, because `canopy cluster down` stops the controllers first. That takes one write, and delays the exit by up to 1 s if etcd does not answer.
Since 0.4, [two other servers](cold-start.md#witnesses-outside-the-shard) also log the position. What remains is a rollback that includes their disks, as in a cluster of three, and the writes of the last second.

**Second partial fix.** The minute existed because each record is a whole map, which also goes to every server and client. The controllers now write only the later positions to a second key, every second, and read it before their
first plan. That leaves copies under about 2 s old. An entry counts only for the primary's process that it names, so the key of an erased cluster with the same id is harmless. A standby's swap succeeds only if the active controller has stopped writing.
It costs a busy cluster one write of about 17 bytes per shard each second, and one lost swap per standby every 4 s. Above 64 shards the interval grows, to bound etcd's history. A failover waits for a running swap, so swaps take at most 5% of the time.

**No complete fix exists.** If all processes end at once, the copies and etcd equal those after a power failure at the time of the copy, after which the shard must serve. Only a write to etcd
before each reply would distinguish the two, and shards must commit without etcd.

**Tests.** `DisasterRecoveryTest.RefusesRecentDiskCopiesIfControllerOutlivesServers`, `RefusesRecentDiskCopiesAfterOrderlyStop` and the next two, and `ControlPlaneTest.ControllersRecordCommitsOnSigterm`. Also `RefusesRecentDiskCopiesAfterControllerRestart`, the next two and `EtcdStopsFirstTest`. `RefusesDiskCopiesFromTheLastInstantBeforeAPowerFailure` is expected to fail.
