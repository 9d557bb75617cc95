# An unsealed tree escaped its quota

A limit in the manual of 0.2.

**Symptom.** A tree was sealed, an ancestor got a quota, and the tree was unsealed. Creates in it ignored the limit until the next scan.

**Cause.** A create reads the ancestors only of a directory with `kIsBelowQuotaRoot`, and no scan may change a sealed directory.

**Fix.** Clearing a directory's mark also sets that flag if the parent of the tree is subject to a quota.

**Test.** `UnsealOrderTest.QuotaAppliesInUnsealedTree`.
