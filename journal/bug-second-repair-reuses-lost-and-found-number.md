# A second salvage made lost+found contain itself

Found by a model that tested the operator's tools.

**Symptom.** A salvage lost an earlier `/lost+found` whose entries survived. The new one had the same inode number and placement, and was linked into itself.

**Cause.** The repair numbered its directories from the highest surviving inode.

**Fix.** It numbers them above the shards' counters, which each repair raises, and above the numbers in surviving placements.

**Test.** `RecoveryTreeTest`: `SecondLostAndFoundHasANewInodeNumber` and `PartialBackupDoesNotReuseTheNumberOfASkippedLostAndFound`.
