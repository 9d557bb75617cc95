# With an exclusive `flock`, `msync` stored a mixture of two records

Found by a model that tested [another fix](bug-lock-drops-mapped-store.md). Release 0.2 does not have it.

**Symptom.** As in that bug, if the program with the mapping held an exclusive `flock` and an exclusive `fcntl` lock on another byte of the page.

**Cause.** The `flock` counted as a lock on all bytes, so no change was unlocked, and the write-back omitted each byte that equalled the mount's copy.

**Fix.** Only `fcntl` locks count. There is no cost.
[A redesign](mount-page-writeback.md) has since replaced this mechanism.

**Test.** `MountCachedSizeTest.StoreBesideExclusiveLockIsWrittenBackUnderFlock`.
