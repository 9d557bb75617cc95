# A crashed mount blocked its callers on a host without fusectl

Found by `CallsFailWhenMountEndsDuringAppends`, which [hung](independent-check.md) for a user other than root, and was then skipped there.

**Symptom.** With fusectl hidden from the mount, 6 of about 100 signals during appends left the mount and its callers unkillable until `umount -f`.

**Cause.** A thread that [invalidates pages](mount-page-cache.md) waits uninterruptibly for a read that no thread will answer, and keeps `/dev/fuse` open. The watchdog could abort the connection only through fusectl.

**Fix.** Without fusectl, the watchdog keeps a descriptor of the connection, and answers every request with `ENOTCONN` until the mount's process has ended. It does not know the requests that the mount had already read.
But the kernel numbers them in order and refuses a reply to any other, so the watchdog tries each id downward from the highest, which the mount records in shared memory. `FUSE_NOTIFY_RESEND` would need Linux 6.9.

**Cost.** One atomic update per request, on such hosts only.

**Test.** `MountWatchdogTest.CallsFailWithoutFusectl`.
