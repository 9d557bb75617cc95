# A signal did not end a lock wait during an outage (open)

Found by a model that tested the mount. `flock --wait` waited until the outage ended.

**Cause.** The request in flight may still be granted, so the mount awaited its response.

**Fix.** Once an attempt has waited for a second, any signal ends it, unless it is an unlock. The mount unlocks the range before the file's next lock call, or within one renewal interval.

At first, that excluded a request for a range in which its owner already had a lock. Now the mount restores the former ranges by unlocks and downgrades, which meet no conflict.
An interrupted upgrade of a `flock` loses the shared lock, as on Linux.

**What remains.** A granted downgrade cannot be undone, because another mount may have taken a shared lock since. So a request that downgrades any byte waits, like an unlock. A shared lock
also waits for the settlement of the mount's own writes.

**Tests.** `MountSignalTest.SignalEndsLockWaitDuringOutage`, `InterruptedLockIsNotHeldAfterOutage`, `SignalDoesNotEndUnlockDuringOutage`, `SignalEndsLockConversionDuringOutage` and `InterruptedUpgradeRestoresTheFormerRanges`;
`SignalEndsPartialDowngradeDuringOutage` is expected to fail.
