# A batch of large requests made no progress

Found by a model that tested the clients.

**Symptom.** All of 32,768 `setxattr` calls of 60 kB timed out on a healthy cluster.

**Cause.** Only the number of requests in flight was limited. The connection was reset at 256 MiB of queued output, and everything was sent again.

**Fix.** Requests beyond 32 MiB wait in the client's queue.

**Test.** `ClientRetransmissionTest.BytesInFlightAreBounded`.
