# After one short pause, a server that paused repeatedly kept its shards

Found by a model that tested [the fix of repeated false failovers](bug-repeated-false-failovers.md), which had caused it. No release had it.

**Symptom.** After a pause of 180 ms, each pause of 340 ms delayed writes for its whole length, and `status` stayed `healthy`.

**Cause.** A false failover suspended all early failovers, and only failovers count as evidence of pauses.

**Fix.** During the suspension, a primary that stays overdue for 160 ms loses its shard. That is 240 ms of silence by default.

**Cost.** Stalls of 240 to 400 ms cause failovers during the suspension too.

**Tests.** `FalseFailoverTest.LongPausesAfterAShortOneMarkServerAsSlow`.
