# `exit` freed the connection of a thread that was between two calls

Found by a model that tested the fix for [a hang at exit](bug-exit-hangs-during-call.md). Release 0.2 crashes too.

**Symptom.** A program with a static connection, a detached thread that made a call every 100 ms and a slow static destructor ended with SIGSEGV.

**Cause.** The closed `ClientThread` stayed allocated only if a call overlapped the destructor. Otherwise the next call of a `Client` read freed memory.

**Fix.** Each `Client` shares the ownership of the closed `ClientThread` through its cache pointer, so no public class changes its layout. It costs one allocation per `make_client`.
Calling a method of the destroyed `ClusterConnection` itself, or using a closed C handle, remains undefined, as for any destroyed object.

**Tests.** `ClientLibraryTest.IdleClientDoesNotAccessFreedConnection`.
