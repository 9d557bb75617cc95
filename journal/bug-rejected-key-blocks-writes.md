# A mount whose key had expired blocked writes for good, and did not name the key

Found by a model that tested the mount.

**Symptom.** Paths failed with EIO, but `write` waited for a lease that could never come. The log showed only "Input/output error".

**Cause.** The mount discarded the cause of a rejection, and treated it like an outage.

**Fix.** It logs the cause once a minute. A wait for the lease fails with EIO if the mount's own key has expired or is revoked, or if it was evicted. It continues if the servers' key has expired, because that can be renewed.

**Tests.** `MountOutdatedStateTest.RevokedKeyFailsWritesAndIsLogged`.
