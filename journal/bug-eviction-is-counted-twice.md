# An eviction from the trash can count twice

**Fixed in 0.4** by [the trash on link records](trash-links.md). An eviction is one transaction, and the test passes. The rest describes release 0.3.

Found by a model that compared the manual with its promises, and reproduced in the simulator.

**Symptom.** If removed names and their inodes are on different shards, the sum of `canopy_trash_evictions_total` exceeds the number of lost removals.

**Cause.** A removal is lost with either of its two records. Each shard evicts by its own limit, and does not know whether the other record still exists.

**Not fixed.** Counting only entries [missed thousands of lost removals](bug-eviction-of-inode-is-not-counted.md), and counting only inodes misses the others. An exact count needs a message between the shards for each eviction.

**Tests.** `TrashEvictionTest.CountsRemovalOnceIfTwoShardsEvictItsRecords` is expected to fail.
