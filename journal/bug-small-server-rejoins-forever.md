# An added server copied and discarded a replica that did not fit, without end

Found by a model that tested the fixes of the core.

**Symptom.** The controller started and cancelled the same change once a second. A fifth of the creates on the server's own shard failed with ENOSPC, and the replicas that fitted never moved.

**Cause.** Nothing recorded the cancellation, and the server had capacity again once it had discarded its copy.

**Fix.** Each controller remembers that the server reached a limit while it joined that shard. It gets no optional move of that shard, and is the last choice for a needed one,
for a minute. Each further attempt quadruples that time, up to four hours. A restart of the server, as for a higher limit, ends it.
A server also reports a new capacity level at once: the periodic report could come after it had received its vote.

**Limits.** Each attempt still brings the server to its limit for a moment. If it is the only server that can replace a lost member, it waits for a sixth of that time.

**Test.** `ReplicaPlacementTest.AddedServerGetsOnlyTheReplicasThatFit`.
