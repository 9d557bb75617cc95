# io_uring calls failed with EACCES after their process had dropped root

Found by a model that tested the mount.

**Symptom.** A process that had used its ring before `setgroups` and `setuid` was refused what a supplementary group permits. Release 0.2 was right.

**Cause.** A worker acts with the credentials of the submitter, but `/proc/TID/status` shows those from its own start.

**Fix.** The mount reads the credentials of the thread that the worker's name identifies, if its file system uid is that of the request. In another PID namespace it uses the process's first thread, once the worker's own uid differs.

**Tests.** `MountIoUringTest.WorkerHasCurrentGroupsOfItsSubmitter`.
