# A signal did not end a lock wait during an outage (open)

Found by a model that tested the mount. `flock --wait` waited until the outage ended.

**Cause.** The request in flight may still be granted, so the mount awaited its response.

**Fix.** Once an attempt has waited for a second, any signal ends it, unless it is an unlock. The mount unlocks the range before the file's next lock call, or within one renewal interval.

**What remains.** A request for a range in which its owner already has a lock: an unlock would not restore that one, and a granted downgrade cannot be undone. A shared lock
also waits for the settlement of the mount's own writes.

**Tests.** `MountSignalTest.SignalEndsLockWaitDuringOutage`, `InterruptedLockIsNotHeldAfterOutage` and `SignalDoesNotEndUnlockDuringOutage`; `SignalEndsLockConversionDuringOutage` is expected to fail.
