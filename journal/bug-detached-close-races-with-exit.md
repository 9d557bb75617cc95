# The close of a connection that a callback destroys races with the program's exit

Found by a model that tested [the destruction of a connection in a callback](bug-exit-in-callback-aborts.md). Before that change, and in release 0.2, such a program always aborted.

**Symptom.** A callback holds the last reference to a `ClusterConnection`, and `main` returns within about 1 ms of it. The program ended with "double free or corruption", SIGABRT or SIGSEGV in 42 of 600 runs with 8 connections, and in 4 of 6,000 with one.

**Cause.** The close is detached, so its threads can end during `OPENSSL_cleanup`. Inferred from the stacks: `ThreadCleanup` then skips `OPENSSL_thread_stop`, and OpenSSL's key destructor frees the state that the cleanup also frees.

**Fix.** The close first waits for the requests, while all threads stay alive. It then ends them under one `OpenSslGuard`, for which the cleanup waits; if the cleanup has begun, they never end.
Joining the close at exit would deadlock when the callback itself calls `exit`. `OPENSSL_INIT_NO_ATEXIT` counts only in the process's first initialization, which another library can make.

**Test.** `ClientLibraryTest.NoThreadOfAConnectionEndsAfterOpenSslCleanupHasBegun`.
