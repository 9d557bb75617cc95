# A shard with one restarted and one dead member waits for all three (open)

Found by a model that compared the manual with the known issues.

**Symptom.** A primary dies before a restarted backup has caught up, or two members crash and one returns. The shard stays down until the third returns or is drained, although two run on current disks.

**Cause.** A restarted server cannot know whether its disk is an old copy. If it is, the other running member may lack a write that only it and the dead one had synced.

**Proposed fix.** None is safe without a proof that a disk is current, such as a counter outside it. `FailoverTest.RestartedReplicaCountsTowardNoFenceOfTwo` has the write that serving would lose.

**Test.** `RestartAvailabilityTest.ShardServesIfItsPrimaryCrashesWhileABackupRestarts`, which is expected to fail.
