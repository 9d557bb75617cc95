# The only replacement server retried a replica that did not fit, without a pause

Suspected by a model that tested the fixes of capacity, and reproduced in the simulator.

**Symptom.** A server that reached its limit while it joined a shard made 143 attempts in 30 s. Each one made all of its shards refuse creates.

**Cause.** Its backoff only made it the last choice, and there was no other.

**Fix.** It is no choice at all for the first sixth of the backoff: 10 s, rising to 40 minutes. Its restart ends that.

**Cost.** The shard lacks a replica for that long even if the server has space again.

**Test.** `CapacityTest.OnlyReplacementPausesAfterItReachesItsLimit`.
