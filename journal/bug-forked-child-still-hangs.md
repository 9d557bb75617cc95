# A child still hung if threads closed clients during the fork

Found by a model that tested the fixes of the core and the clients.

**Symptom.** About one child in 40 hung in its handshake.

**Cause.** At the exit of a thread, OpenSSL takes a global lock outside any `OpenSslGuard`.

**Fix.** A thread that has used a guard frees its OpenSSL state under one.

**Test.** `test_child_opens_a_client_while_threads_close_theirs`.
