# After a hole punch, a dirty page undid another mount's locked byte

Found by a model that tested [another fix](bug-dirty-page-undoes-remote-write.md).

**Symptom.** Without passthrough, two mounts locked different bytes of a page. One punched a hole into its own bytes, and stored to them. That undid the other's write.

**Cause.** The mount discarded its copy of the page, but the kernel only zeroes the range in a partial page, which was then written back whole.

**Fix.** The mount zeroes the range in its copy. After an error it [keeps the copy](bug-failed-punch-discards-page-baseline.md).

**Cost.** Page faults and proxied writes of that file wait for the call, as for a truncation.
[A redesign](mount-page-writeback.md) has since replaced this mechanism.

**Test.** `MountCachedSizeTest.DirtyPageKeepsRemoteLockedWriteAfterHolePunch`.
