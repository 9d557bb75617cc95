# Writes to locked files failed once `RLIMIT_SIGPENDING` was used up

Found by a model that tested [another fix](bug-paused-write-outlasts-lock.md), of which this was a regression.

**Symptom.** Each write to a locked file failed with ENOLCK, and the mount logged nothing.

**Cause.** Each such write creates a timer, which counts against a limit that all processes of the user share.

**Fix.** Without a timer, the mount checks the lease and writes, as in 0.2, and logs one warning.

**Cost.** If the mount is paused between those two steps, that write can outlast its lock.

**Test.** `MountLockScopeTest.LockedFileIsWritableWithoutATimer`.
