# Retry records of exited clients made another client time out

Found by a model that tested the core.

**Symptom.** After 128 clients had each run one large batch, over 800 of a new client's 1,000 creates timed out.

**Cause.** At 4 Mi retry records, a shard admits 64 new lanes per client in 11 minutes. A refused request stayed on its lane, although the client's
admitted lanes were idle.

**Fix.** A refused first attempt, which had no effect, moves to a lane that has completed a mutation on that shard. The shard's bound is unchanged.
Releasing records at a clean close would need a new message, and would not help with killed clients.

**Test.** `UnrecordedRequestStreamLimitTest.RefusedRequestsContinueOnAdmittedRequestStreams`.
