# `--trash-bytes` can evict a removal at once (open)

Found by a model that compared the manual with the known issues.

**Symptom.** A removal succeeds, but cannot be restored a few seconds later, because the tree's trash is at its limit. `canopy_trash_evictions_total` counts it.

**Cause.** A removal evicts only its own user's older ones, so that nobody can displace another user's. If those are too small, nothing else keeps the limit.

**Proposed fix.** None keeps both the limit and the file, except refusing the removal, which would keep a user from freeing quota.

**Test.** `TrashQuotaTest.RemovalThatCannotFitEvictsNoOther` requires this behaviour.
