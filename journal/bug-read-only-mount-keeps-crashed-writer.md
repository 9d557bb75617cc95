# Mounts with read-only storage did not settle a crashed mount's file

Found by a model that tested the mount. A mount crashed, and the only other one had a read-only data directory. The library still reported an old size 75 s
later. 0.2 settled it.

**Cause.** A mount that [declined reclamation](bug-read-only-mount-stops-reclamation.md) did not scan at all, but the scan also evicts ended writers.

**Fix.** If all sessions decline, the oldest one scans, and deletes nothing. As with any mount, the scan finds only files that were registered, and leaves the others to their next `stat`. There is no cost.

**Test.** `MountTest.MountWithReadOnlyStorageSettlesFileOfCrashedMount`.
