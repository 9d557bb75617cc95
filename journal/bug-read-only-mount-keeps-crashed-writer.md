# Mounts with read-only storage did not settle a crashed mount's file

Found by a model that tested the mount. A mount crashed, and the only other one had a read-only data directory. The library still reported an old size 75 s
later. 0.2 settled it.

**Cause.** A mount that declined reclamation (bug-read-only-mount-stops-reclamation.md) did not scan at all, but the scan also evicts ended writers.

**Open.** One attempt let the oldest session scan without deletions if all decline. It settled the reported case, but not a crash right after a write that followed
an `fsync`. The reason is unknown, so it was not kept.

**Test.** None.
