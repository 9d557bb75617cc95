# After `ftruncate`, a dirty page undid another mount's locked byte

Found by a model that tested [another fix](bug-dirty-page-undoes-remote-write.md).

**Symptom.** Without passthrough, two mounts locked different bytes of the last page. One loaded from its mapping, truncated to the same size, and stored. That undid the other's write.

**Cause.** The mount discarded its copy of the page that contains the new size, but the kernel kept that page, so it was written back whole.

**Fix.** The mount keeps the copy, and zeroes it from the new size on. There is no cost.
[A redesign](mount-page-writeback.md) has since replaced this mechanism.

**Test.** `MountCachedSizeTest.DirtyPageKeepsRemoteLockedWriteAfterTruncation`.
