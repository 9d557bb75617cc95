# Waiting listings block the other reads of their process

Found by a model that tested the fixes of the core.

**Symptom.** While 64 listings of one process waited for an unavailable shard, its other listings and its xattr reads stalled.

**Cause.** At the limit of 64 listings that span shards, a shard refused every request of that process that could have a large reply.

**Fix.** The limit refuses only a listing that would start a further gather. Beyond half of it, a listing that needs a silent shard waits for that shard without a gather.
Listings that fill the limit in the first seconds of an outage expire after 5 s.

**Test.** `OutageIsolationTest.WaitingListingsDoNotBlockOtherReadsOfTheirProcess`.
