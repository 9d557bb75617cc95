# With syncs above 1.5 s, a member change stopped its shard (open)

Found by a model that tested the core.

**Symptom.** On disks with syncs of 2 s, a drain raised the epoch every 4 s, and no write was answered.

**Cause.** 1.5 s after the marker, the primary reported each backup without it as silent, even if no replica had synced it yet. The joining server lost its vote, and got it back at once.

**Fix.** That timeout starts once a majority of the old members has the marker, and is longer by the time that they took. For a new shard, it is a majority of the voters.

**What remains.** On real processes the drain now ends and no vote is lost, but writes still took 31 to 40 s, and the shards had up to nine epochs. The probable cause is false failovers: a primary whose sync ends over 1.5 s
after a backup's counts as stalled.

**Tests.** `SlowMemberChangeTest.ChangeFinishesIfAllDisksExceedTheirTimeout`. `EquallySlowDisksCauseNoFailover` is expected to fail.
