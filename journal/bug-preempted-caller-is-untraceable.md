# Load alone made a caller untraceable

Found by a model that read the code. `InnerDirectoriesNeedNoGetattr` had met it, and had been changed to retry until it passed.

**Symptom.** On a busy host, an ordinary `pwrite` could get the answers of an [untraceable](../docs/mount.md#untraceable-callers) caller, such as ESTALE at an outdated size, although the mount had every capability.

**Cause.** `/proc/TID/syscall` says `running` until the caller sleeps. A caller with an asynchronous request may never sleep, so the mount gave up after 200 polls, or 8,000 for a path.
But waking the mount often preempts the caller, which then stays runnable for as long as the scheduler or its CPU quota decides.

**Fix.** The mount also requires that the caller has used 10 ms of CPU time since the first polls, by `/proc/TID/schedstat`. A synchronous caller needs microseconds to go to sleep.

A first idea was to wait without a limit for requests that cannot be asynchronous. But no field of a direct write tells that, and those were the affected requests.

**Cost.** None for a caller that sleeps within eight yields; otherwise one read of `/proc`. A throttled caller that keeps computing after an asynchronous write delays that write for 10 ms of its CPU time.
A kernel without `CONFIG_SCHED_INFO` keeps the former limits.

**Tests.** `CallingThreadTest.WaitsForAThreadThatIsRunnableWithoutCpuTime`. `InnerDirectoriesNeedNoGetattr` no longer retries.
