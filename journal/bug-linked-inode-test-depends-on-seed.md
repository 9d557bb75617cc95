# The test of linked inodes depended on its seed

Found by a model whose change of the start-up timing made `FirstSplitSeparatesLinkedInodes` fail.

**Symptom.** The test required four owners for the directory of four hot inodes, and got fewer with 9 of 24 seeds. It passed with all 24 when a linked inode did not count as an access.

**Cause.** The burst policy and the heat policy raced for the first split, and each has its own count of linked inodes. Without the heat policy's count the burst policy always won, which hid the removal.
The heat policy divides load, not inodes, since its large-slot rules were removed. It plans twice. If the first plan selects only the inodes, four peers get an offer. If the second also selects
the directory of the links, a quota fits two inodes. In the failures that were traced, the busiest importer had at most 27% of the samples.

**Fix.** One test per policy requires a different owner for each inode after exactly one split. The heat test needs 3,000 tasks/s instead of 10,000, and a window of 2,048 accesses. A third test keeps the race and requires two owners. The balancer is unchanged.

**Tests.** Each `LinkedInodeTest` passed with 200 of 200 seeds. Failures in 40 seeds:

| Removed | `FirstSplitByBurstSeparatesAllInodes` | `FirstSplitByHeatSeparatesAllInodes` | `FirstSplitByEitherPolicyDividesInodes` |
| --- | --- | --- | --- |
| The access of the linked inode | 0 | 40 | 0 |
| `WriteAccess::linked_inode` | 40 | 0 | 2 |
| Both | 40 | 40 | 40 |
