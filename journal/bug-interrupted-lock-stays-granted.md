# A lock call failed with EINTR after its grant

Found by a model that tested the mount. A blocking `flock` or `F_SETLKW` got SIGALRM while the servers paused beyond the lease. It returned EINTR and kept the
lock. No release has this bug.

**Cause.** The wait for the lease after a grant (bug-lock-granted-to-expired-session.md) was repeatable, so any signal ended it.

**Fix.** Only a termination signal ends that wait, as for the request itself. An unlock instead could not undo a conversion. The cost is that an alarm waits for
the next renewal.

**Test.** `LockGrantTest.LeaseWaitAfterGrantIsNotRepeatable`.
