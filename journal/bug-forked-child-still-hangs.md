# A child still hung if threads closed clients during the fork

Found by a model that tested the fixes of the core and the clients.

**Symptom.** About one child in 40 hung in its handshake.

**Cause.** At the exit of a thread, OpenSSL takes a global lock outside any `OpenSslGuard`.

**Fix.** A thread that has used a guard frees its OpenSSL state under one.

**Test.** `test_child_opens_a_client_while_threads_close_theirs`.

## A fork during the start of a thread (fixed)

`test_child_opens_a_client_while_threads_close_theirs` once aborted in the child with "double free or corruption (out)". 10,500 further forks did not repeat it.
When `pthread_create` reuses a stack, it frees the dynamic thread-local storage of the previous thread, and only then clears those pointers. A child that is forked in between reuses that stack, and frees them again.
A C program with three loaded libraries and four threads that start threads aborted in 74 of 2,136 children, mostly with such a message, and in 0 of 2,046 if a lock ordered `fork` and `pthread_create`.
So the library starts each thread under the guard that `fork` waits for. The abort in the test left no backtrace, so that it had this cause is an inference.
