# A move of many ranges made the merge policy stall writes

Found by a model that tested the cluster's limits.

**Symptom.** During a move of a tree with 200,000 renamed directories, creates took up to 1.75 s, and servers were marked as slow.

**Cause.** Each merge round copied, counted and sorted all rows of the shard, and sorted all holds twice. The capacity policy also visited every row.

**Fix.** A merge round examines 512 rows beyond those that the shard keeps, and a capacity round 1,024, each from a rotating cursor. The holds [are indexed](bug-large-pin-stalls-cluster.md).
A round still merges at most one row per peer.

**Test.** `MergeRotationTest.ReachesEachMovableRow` covers the cursor. No test counts the work of a round.
