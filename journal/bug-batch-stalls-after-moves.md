# Moves used up a client's lane tokens

Found by three models that tested the clients, the namespace and histories.

**Symptom.** After about ten moves, one batch of 40,000 creates took 62 to 82 s on an idle cluster.

**Cause.** A handoff erases retry records at the exporter. The next use of the same lane there was charged as a new lane, and an empty bucket admits
397 lanes a second.

**Fix.** The limiter remembers which connection paid for each record, and refunds the token at the export. That costs one volatile hash table entry
per retry record. A limit on live records alone was rejected: a client that reaches it would get nothing until records expire, 11 minutes later,
instead of a slow rate. Expiry refunds nothing, because the bucket has refilled by then.

**Test.** `RequestStreamLimitTest.MovesDoNotExhaustTheLimitOfAClientThatReusesItsRequestStreams`.
