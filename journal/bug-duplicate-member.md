# A shard had one server as two of its members

Found by a model that tested the control plane.

**Symptom.** After a `rebuild-map` that left a shard one replica, `cluster resize` created a shard with the members 0, 2 and 0. It acknowledged writes that one disk had.

**Cause.** When a shard grew, `record_members` appended the joining server to the preferred members even if it was one of them. A resize copies that list.

**Fix.** It appends a member that is not yet preferred. A controller also checks each map before it stores it (`controller/map_check.cc`): distinct and existing members, a primary among the voters,
and no new primary in an old epoch. If the check fails, it writes nothing and reports itself as blocked.

**Stored maps.** The controllers correct them. Erasing the duplicate would be wrong: of the members 0 and 2, either one is a fence quorum, but only server 0 is known to have every commit.
So server 0 becomes the only member, and server 2 gets its vote in the same step, as a joining server does. It keeps its replica. An assertion in the primary was rejected, because it would stop servers on such a map.

**Same kind.** A joining server got its vote on the primary's report alone, which can precede a restart that has emptied its replica. Its own report must now agree.

**Cost.** One comparison per shard and map version. An affected shard has one more epoch.

**Tests.** `DestructiveCommandTest.ResizeAfterRebuildWithOneMemberGivesDistinctMembers`, `CorrectsStoredDuplicateWithoutLosingItsCommits`, `MapCheckTest`.
