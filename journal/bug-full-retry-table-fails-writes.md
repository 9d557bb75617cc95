# With a full retry table, a failover makes writes time out (open)

Found by a model that tested the limits.

**Symptom.** 128 processes had each run a batch of 32,768 mutations on one shard. Its primary then went silent while another process created 1,000 files/s. The failover took 0.4 s, but about 325 creates failed after 120 s.

**Cause.** From 4 Mi retry records on, a process has 64 tokens for new request streams, and gets one more per 10 s. A retransmission whose first attempt was lost has no record, so it needs a token.
Only a first attempt can [move to an admitted stream](bug-exited-clients-fill-retry-table.md). The library assumes 262,144 tokens, so it does not limit its requests in flight.

**Proposed fix.** Tell the client its remaining tokens, so that `compute_admission_limit` applies. Admitting every retransmission is simpler, but a client states its attempt number itself, so that would end the bound on its records.

**Test.** `RefusedRequestTest.WritesSurviveAFailoverOfAShardWithAFullRetryTable`, which is expected to fail. It sets the bucket to 64 tokens instead of filling the table; 62 of 200 creates time out.
