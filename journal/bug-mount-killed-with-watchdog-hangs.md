# SIGKILL to a mount and its watchdog can hang every caller (open)

Found by a model that tested the clients.

**Symptom.** A mount and its `canopy-watchdog` got SIGKILL together, as from the kill of a container or cgroup, while a mapped file was growing. In one of seven kills, the mount never exited, its callers ignored SIGKILL,
and a new `canopy mount` hung. `umount -f` ended that.

**Cause.** One thread invalidates a page whose read no thread will answer. It waits uninterruptibly, and keeps `/dev/fuse` open, so the kernel does not abort the connection. Only the watchdog would,
and it leaves the process group, but not the cgroup.

**Proposed fix.** Let `canopy mount` probe with a timeout, and abort a connection whose process has died. Move the watchdog to another cgroup where that is permitted.

**Test.** `MountBlockedCallTest.CallFailsWhenAMountIsKilledWithItsWatchdog`, which is expected to fail. A remote append causes the invalidation; a remote overwrite, a local write and a `flock` did not.
