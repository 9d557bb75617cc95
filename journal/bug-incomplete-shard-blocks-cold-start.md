# After a site outage, one incomplete shard keeps all shards down (open)

Found by a model that compared the manual with the known issues.

**Symptom.** All servers lose power, and two members of one shard do not return. No shard serves, even one with all its members, until those start or an operator drains them.

**Cause.** The [barrier](cold-start.md#the-barrier) waits for two replicas of every shard, because any shard's channels may show that another's disks are old copies.

**Proposed fix.** Admit a shard once its members, its witnesses and the peers of its channels have reported. Those peers are known only from disks that may be old, so the model in `spec/` must check this first.

**Test.** `RestartAvailabilityTest.CompleteShardServesAfterAColdStartWithoutTwoMembersOfAnother`, which is expected to fail.
