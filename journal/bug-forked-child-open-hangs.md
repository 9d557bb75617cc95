# A forked child hung when it opened its own client

Found by a model that tested the clients.

**Symptom.** About one child in 3,000 never returned from `canopy.Client()`.

**Cause.** The fork copied a lock of OpenSSL or of `timegm` that the parent's handshake thread held.

**Fix.** A `pthread_atfork` handler waits until no thread holds an `OpenSslGuard`. The guard covers OpenSSL calls and not whole turns, because a
callback of the program may fork, or wait for the thread that does. Each encryption takes a shared lock. Name resolution is not covered: a fork would
wait for DNS.

**Test.** `TlsLifecycleTest.ForkWaitsForAHandshakeStepAndBothProcessesContinue`.
