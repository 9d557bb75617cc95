# Creates mixed with `chmod` of their directory stalled it for a minute

Found by a model that tested the clients.

**Symptom.** 30,000 pairs in one batch took 72 to 105 s, and another client's create in that directory up to 65 s.

**Cause.** Each `chmod` revoked the directory's grants, the blocked grant requests were answered before the next one, and each unlock resumed all
waiters.

**Fix.** With the [writer queues](bug-contended-lock-times-out.md), at every second unlock the queued writers run before the blocked grant requests,
and so share one revocation.

**Test.** `ContentionTest`, with `CreateAndChmodOfDirectory`.
