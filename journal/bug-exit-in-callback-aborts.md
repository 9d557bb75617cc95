# `exit` in a callback aborted the process

Found by a model that tested the C++ library. Release 0.2 has the same bug.

**Symptom.** A program ended with SIGABRT and "Resource deadlock avoided" if a callback called `exit` with a static `ClusterConnection`, or was the last owner of its connection.

**Cause.** The destructor joined the connection's thread from that thread.

**Fix.** On the connection's thread, the destructor passes the wait and the release to a detached thread, and returns. Outstanding requests complete after the callback has returned.
A callback that calls `exit` never returns, so their outcome is unknown.

**Tests.** `ClientLibraryTest.CallbackDestroysItsConnection`.
