# `rebuild-map` counted the replica of a former member

Found by a model that read the recovery code.

**Symptom.** etcd's data and two disks of a shard were lost while a drained server still had its old replica. The rebuild succeeded, and acknowledged writes were missing.

**Cause.** Two intact replicas counted as a quorum, but no disk records who the members were.

**Fix.** Two disks had each commit, so the most recent log is complete if at most one disk is lost. With two empty or damaged directories the rebuild now refuses, unless the
operator [accepts the loss](bug-rebuild-ignores-last-replica.md). Recording the members on each disk would not suffice: two former members can agree on an old set.

Absent servers may be drained ones, so there the operator's statement counts. As a check of it, each shard then needs two intact replicas of its last epoch.

**Cost.** Two lost disks need `--accept-data-loss` and a repair even if they shared no shard.

**Tests.** `DisasterRecoveryTest`: `RebuildCountsNoReplicaOfFormerMember`, `RebuildCountsDamagedDiskAsLost` and `RebuildWithoutTwoMembersCountsNoReplicaOfEarlierEpoch`.
