# A routine signal failed a waiting `mkdir`

Found by a model that tested the mount. In an outage of over 5 s, SIGSTOP and SIGCONT made `mkdir`, `rename` or `unlink` fail with EINTR.

**Cause.** Such a call waits in its first lookup, which counted as a call that changes nothing.

**Fix.** Before it gives up, the mount reads the caller's system call, and keeps waiting if that is a change. Signals that only stop or continue a process end no such wait,
which also covers a caller that the mount may not trace.

A `LOOKUP` does not tell its purpose, so in 0.3 a handled signal still ended the wait of that caller. Now only a terminating signal does, as on a hard NFS mount.

**Tests.** `MountSignalTest.StoppedAndContinuedMkdirKeepsWaiting`, `HandledSignalDoesNotFailWaitingMkdir` and `HandledSignalDoesNotFailUntraceableMkdir`.
