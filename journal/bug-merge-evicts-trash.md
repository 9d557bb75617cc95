# The balancer merged a removed tree onto one shard, which evicted it (open)

Found by a model that tested the cluster's limits.

**Symptom.** A million files were removed below a trash, which left each of six shards at half of its trash limit. A minute later one shard owned the whole tree, and evicted 72% of the removals.

**Cause.** The size of a row was its number of entries. A row with only trash entries, separate inodes or versions had the size 0, so it merged with any neighbor, and was never split or shed.

**Fix.** The size, merge and capacity policies count and cut all three tables (`balancer/range_size.h`). Bursts and heat still count entries, which are what they defer.
That alone is not enough: a row at the size limit can exceed a small trash limit, and the size policy sends every piece to the smallest shard. So an offer also states the trash that it would move, and the importer declines it above 3/4 of its limit.

| Option for that check | Why not, or why |
| --- | --- |
| Decline whatever exceeds the limit | Under churn all shards are at their limits, so no row with a removal would ever merge or split. |
| Use the `TrashCollector`'s samples | They are a sweep old, and a removal of a tree takes less. |
| **Sample 256 inode records by rank, and also admit what leaves the importer below the exporter** | It is current and bounded. Such a move never raises the fullest shard's trash. |

A piece that is one slot above the size limit stays, or the new count would move each inode with many links.

**Not covered.** A move by heat, burst or capacity, and an operator's, takes the trash along unchecked. The first two divide a range among several shards; the third prevents ENOSPC.

**Cost.** An evaluation probes up to three times as many keys. An offer with trash decodes up to 512 records at the exporter and 256 at each receiver. Removing a tree doubles its records, so its rows can split once more.

**Tests.** `SmallTrashLimitTest.MergesEvictNothing`, `SmallSizeLimitTest.SplitsRowWithoutEntriesAndDoesNotMergeIt`, `RangeSizeTest`.
