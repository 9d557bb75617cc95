# A reused directory name needs an unavailable shard (open)

Found by a model that recorded histories under faults.

**Symptom.** `/current` was renamed and made again, and the shard of the former directory went down. Every call of a new client below `/current` timed out.

**Cause.** The client predicts the former directory's key, and only that key's owner corrected the prediction.

**Fix.** When a request has had no reply for 2 s, the client resolves its path on the owner of the first component, and caches the placement. Waiting reads
and all later calls then use the right key. A second model found two gaps, which are closed: if the path's parent does not resolve, the lookup repeats with
shorter prefixes; and up to 16 lookups may exceed the limit on lanes, because all lanes can be waiting for them.

A mutation that was sent before that still waits. Its first attempt may yet execute, and only the owner of its anchor knows, so a second anchor could execute it twice.

**Tests.** `OutageIsolationTest.*BelowAReusedName*`; `OutageIsolationTest.NewDirectoryDoesNotNeedTheShardOfItsNamesPreviousDirectory`, whose last expectation is expected to fail.
