# A burst exports to an unavailable shard (open)

Found by a model that recorded histories under faults.

**Symptom.** A shard was down although the map showed its servers as up. A burst moved parts of working directories to it, and a quarter of their files timed out.

**Cause.** A burst asks no peer, and a load report never expired.

**Fix.** The balancer sends a `LoadQuery` to each peer that has been silent for 3 s. One that leaves it unanswered for 1 s is no importer until its next message.
A handoff is never recalled, so a burst within 5 s of the failure can still choose that shard.
With over 16 peers the silence must last one round of the ordinary reports, at most 66 s: queries every 3 s broke the bound on a large idle cluster's messages.

**Cost.** With up to 17 shards, an idle pair exchanges two more messages every 3 to 4 s.

**Tests.** `BurstDuringOutageTest.ExportsNothingToASilentShard`; `ExportsNothingToAShardThatHasJustFailed`, which is expected to fail.
