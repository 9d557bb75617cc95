# The drained survivor of a salvage lost later writes

Found by a model that tested storage and replication.

**Symptom.** After a salvage whose surviving server was drained, 28 to 72 acknowledged creates were lost, and that server aborted.

**Cause.** The planner replaced the shard's only member. To choose the next primary, it read the first element of an empty list, which happened to
be the joining server. That non-member counted its own promise as the seal quorum of one, and served without the member's last entries.

**Fix.** No member leaves a shard that has fewer than three, and a stored change of that kind is cancelled. A candidate counts its own promise only
if it is a member. A choice among no servers violates an invariant. The model in `spec/failover.pml` already assumed that the primary is a member.

**Cost.** The survivor leaves after three copies of the shard instead of the first one.

**Tests.** `DrainedServerTest.SurvivorOfSalvageLeavesOnlyAsOneOfThreeMembers`, `MapAuthorityTest.CandidateCountsOnlyPromisesOfMembers`.
The first keeps the other servers full until its writers run. Otherwise the shard grows during the repair's freeze, and the test passes without the fix.
