# A routine signal failed a waiting `mkdir` (open)

Found by a model that tested the mount. In an outage of over 5 s, SIGSTOP and SIGCONT made `mkdir`, `rename` or `unlink` fail with EINTR.

**Cause.** Such a call waits in its first lookup, which counted as a call that changes nothing.

**Fix.** Before it gives up, the mount reads the caller's system call, and keeps waiting if that is a change. Signals that only stop or continue a process end no such wait,
which also covers a caller that the mount may not trace.

**What remains.** A handled signal still ends the lookup of that caller. A `LOOKUP` does not tell its purpose, and ending none would make every read uninterruptible.

**Tests.** `MountSignalTest.StoppedAndContinuedMkdirKeepsWaiting` and `HandledSignalDoesNotFailWaitingMkdir`; `HandledSignalDoesNotFailUntraceableMkdir` is expected to fail.
