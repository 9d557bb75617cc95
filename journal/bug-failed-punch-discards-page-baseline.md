# After a failed hole punch, a dirty page undid another mount's locked write

Found by a model that tested the fixes of the page baselines.

**Symptom.** Without passthrough, a hole punch failed with EFBIG. A later store to a locked byte of its first page undid another mount's locked, synced write.

**Cause.** The mount discarded its copy of the page after an error, so the page was written back whole.

**Fix.** It keeps the copy, because the kernel changes no page after an error.
[A redesign](mount-page-writeback.md) has since replaced this mechanism.

**Test.** `MountCachedSizeTest.DirtyPageKeepsRemoteLockedWriteAfterFailedHolePunch`.
