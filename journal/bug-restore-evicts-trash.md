# A restore evicted a tree's trash, or overfilled one shard

Found by a model that tested the operator's tools.

**Symptom.** A restore into a cluster like the original put a removed tree on one shard, which evicted 68% of its 15,000 removals. A tree with large xattrs filled three of eight servers while the others stayed at 5%, so that restore could never finish.

**Cause.** Each shard got one range with an equal number of records, whatever their size and kind. The balancer does not run during a restore.

**Fix.** `RestoreRangePlanner` samples the keys by their records' bytes, and those of the trash separately. Each shard still gets one range if that divides the trash evenly enough. Otherwise the key space is cut at 16 quantiles per shard of both samples, and each part, largest first, goes to the shard where it adds the least squared load. The eight servers then held 105 to 107 MiB each.

That costs up to 32 rows per shard, and a decoding of each separate inode in the first pass over the backup. Delaying evictions until the balancer has divided the rows was not tried: it would not help a restore that fills a server.

A cluster whose limits together are below the backup's trash still evicts, as the limit says.

**Tests.** `RestoreRangesTest.KeepsTrashThatFitsTheShardsTogether`, `DividesLargeRecordsAmongTheShards`.
