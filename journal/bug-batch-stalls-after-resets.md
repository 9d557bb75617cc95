# Connection resets use up a client's lane tokens (open)

Found by a model that tested the core.

**Symptom.** After a reset during each of nine batches of 32,000 creates, a batch took 47 to 80 s on a healthy cluster.

**Cause.** A lane with an unanswered attempt is retired, because that attempt may still arrive and must find its retry record. So a reset costs one token per outstanding mutation.
With an empty bucket, a refused retransmission cannot move to an admitted lane either, since its first attempt may have executed.

**Not fixed.** Reusing such a lane is unsafe: its next request can replace the record and then move it to another shard with its own anchor, after which the late attempt executes again.
Fewer outstanding requests near the limit would bound the cost of a reset, but the client does not learn the level of the bucket. That was not tried.

**Test.** `LaneLimitTest.ConnectionResetsDoNotExhaustTheLimit`, expected to fail.
