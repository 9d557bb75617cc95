# LeakSanitizer reported a marker at a mount's exit

Found by `MountWatchdogTest.CallsFailWhenMountEndsDuringAppends`, which failed once in CI under AddressSanitizer.

**Symptom.** A mount that got SIGTERM during appends exited with a report of 40 leaked bytes.

**Cause.** `fuse_lowlevel_notify_retrieve` allocates a record that libfuse frees when it processes the reply. If the session ends first, libfuse drops it. That happens only as the process exits.

**Fix.** Sanitized builds suppress that allocation. The release build is unchanged. Sending the notification without libfuse would avoid the record, and was not tried.
