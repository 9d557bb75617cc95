# A burst exports to an unavailable shard (open)

Found by a model that recorded histories under faults.

**Symptom.** A shard was down although the map showed its servers as up. A burst moved parts of working directories to it, and a quarter of their files timed out.

**Cause.** A burst asks no peer, and a load report never expired.

**Fix.** The balancer sends a `LoadQuery` to each peer that has been silent for 3 s. One that leaves it unanswered for 1 s is no importer until its next message.
A failed connection to a peer's primary has that effect at once, which covers the crash of a process.

A burst within 5 s of a power loss, pause or partition can still choose that shard. Its handoff cannot be recalled, because the importer may have committed it and acknowledged writes.
Asking first would only shorten the interval, and would cost every burst a round trip through the overloaded exporter.
With over 16 peers the silence must last one round of the ordinary reports, at most 66 s: queries every 3 s broke the bound on a large idle cluster's messages.

**Cost.** With up to 17 shards, an idle pair exchanges two more messages every 3 to 4 s.

**Tests.** `BurstDuringOutageTest.ExportsNothingToASilentShard` and `ExportsNothingToAShardThatHasJustFailed`. `ExportsNothingToAShardThatHasJustLostPower` is expected to fail.
