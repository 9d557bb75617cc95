# A callback that uses its connection crashes while the destructor waits

Found by a model that tested [the fix of `exit` in a callback](bug-exit-in-callback-aborts.md), which caused it. No release has it.

**Symptom.** SIGSEGV in `get_last_network_error` or `make_client`, called while `~ClusterConnection` waits for outstanding requests.

**Cause.** The destructor moved `thread_` into the parameter of `close_and_release` before the wait.

**Fix.** That function takes a reference, and moves from it after the wait.

**Tests.** `ClientLibraryTest.CallbackUsesConnectionWhileDestructorWaits`.
