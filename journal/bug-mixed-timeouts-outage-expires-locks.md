# An outage ended a session with a short timeout

Found by a model that tested the mount.

**Symptom.** After all servers had paused for 7 s, a mount with a timeout of 5 s lost its lock, if other mounts had the default of 30 s.

**Cause.** An outage advanced the partition's clock by a quarter of the timeout of the mount that renewed first.

**Fix.** The header lists the timeouts of its open sessions, and the least one limits the step. A crashed mount with a much shorter timeout than all others now ends only after five renewals or checks in its partition, and the others' expiry is delayed as long.

**Test.** `RecoverySessionTest.OutageExpiresNoSessionWithAShorterTimeoutThanTheFirstRenewal`.
