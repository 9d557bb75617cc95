# A program that exited with an open client crashed

Found by a model that tested the clients.

**Symptom.** 20 to 61 of 100 runs of a C program ended with SIGSEGV or SIGABRT after all its calls had succeeded.

**Cause.** `exit` runs `OPENSSL_cleanup`, while the library's threads still ran handshakes. They also used two static objects that `exit` destroys:
spdlog's registry and the root's key.

**Fix.** Each use of OpenSSL holds an `OpenSslGuard`. A handler that `OPENSSL_cleanup` calls first waits for those, and later uses fail like a broken
connection. The threads no longer use destructible statics.

`OPENSSL_INIT_NO_ATEXIT` was tried and had no effect: only a process's first initialization counts, and that precedes the library's. Stopping the
threads at exit would hang a later destructor.

**Test.** `TlsLifecycleTest.CleanupWaitsForAHandshakeStepAndFailsLaterOnes`.
