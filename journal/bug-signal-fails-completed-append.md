# A signal failed an `O_SYNC` append that had been written

Found by a model that read the code of a fix.

**Symptom.** The lease of a mount ended during an `O_SYNC` write to a locked file. A handled SIGHUP, SIGINT or SIGTERM then made the call fail with EINTR, so a caller that repeats it appends twice.

**Cause.** After the write and its sync, the mount waits for the lease to check the locks, and returned the error of that wait.

**Fix.** The write has begun under the lease, so the call succeeds if that wait is interrupted. It still fails with EIO if the locks are lost.

**Test.** `MountStalledWriteTest.SignalDoesNotFailCompletedSynchronousAppend`.
