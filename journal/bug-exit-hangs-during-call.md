# A program that exited during a library call hung

Found by a model that tested the libraries with programs of release 0.2. It is a regression of the fixes for [the destructor](bug-destructor-abandons-blocking-call.md) and for `OPENSSL_cleanup`.

**Symptom.** A program with a static connection never ended if a signal handler called `exit` during a blocking call, or if `main` returned while other threads kept calling.
Neither did one whose handler called `exit` while its thread opened a connection.

**Cause.** The destructor and the exit handler of OpenSSL each took a lock exclusively that the interrupted thread held shared. The destructor's lock also preferred readers, so later calls starved it.

**Fix.** A `CallGate` replaces the destructor's lock. It waits only for the calls that other threads have begun. A later call never returns, as in 0.2: after an error, its thread could
change the exit status. If calls overlapped the destructor, the gate stays allocated for those threads, which costs about 100 bytes. The handlers of `OPENSSL_cleanup` and `fork` do not wait for the guards of their own thread.

`exit` is not async-signal-safe, so a handler that interrupts a lock of libc, OpenSSL or the event loop can still hang, as in 0.2.

**Tests.** `ClientLibraryTest.DestructorDoesNotWaitForLaterCalls`, `CallGateTest`, `TlsLifecycleTest.ForkAndCleanupDoNotWaitForTheirOwnThread`.
