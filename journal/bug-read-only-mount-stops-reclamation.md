# A mount with read-only storage stopped all reclamation

Found by a model that tested the mount. While the oldest mount had a read-only data directory, no object of a removed file was deleted, and nothing was logged.

**Cause.** Only the oldest session scans for orphans, and it discarded the errors of its deletions.

**Fix.** A mount checks in each interval whether it can write the data directory. If not, it warns and sets `RenewSession::declines_reclamation`, and the role goes to the next
session, also across partitions. Failed deletions are logged. Refusing such a mount would break backup hosts.

**Cost.** Servers of 0.2 refuse that field, so upgrade them before such a mount. A mount whose storage hangs still keeps the role.

**Test.** `MountTest.ReclaimsAlthoughOldestMountHasReadOnlyStorage`.
