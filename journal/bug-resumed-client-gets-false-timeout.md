# A resumed client got `ETIMEDOUT` at once

Found by a model that tested the core.

**Symptom.** After a pause of 13 minutes, a new create that met a failover failed in 0.4 s.

**Cause.** A reply that had waited in the socket made its logical time count as recent. The shard refused the retransmission as older than its dropped
retry records.

**Fix.** A logical time is dated from the start of the request that it answers. A suspended machine, whose monotonic clock stops, is not covered.

**Test.** `ShortRetentionTest.ReplyThatWaitedDuringAPauseGivesNoRecentLogicalTime`.
