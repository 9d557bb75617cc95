# A crashed or paused holder delays other mounts' writes (open)

Found by a model that compared the manual with the known issues.

**Symptom.** After a mount has crashed or paused with a file's capability, another mount's write to that file waits for the session timeout of 30 s, and then for a copy of the file. That copy can fail with ENOSPC.

**Cause.** The storage cannot fence a host. So only the end of the lease stops the holder's new writes, and only a copy escapes those that have stalled.

**Proposed fix.** None for a paused holder or a lost host. After a crash of only the mount's process, its watchdog could close the session. A lower `--session-timeout` shortens the wait.

**Tests.** `MountStallTest.AppendDoesNotWaitForTheSessionOfACrashedHolder`, which is expected to fail; `SmallStorageTakeoverTest.CopyThatCannotFitDoesNotFillTheStorage` requires the ENOSPC.
