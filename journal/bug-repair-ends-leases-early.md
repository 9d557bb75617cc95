# An unseal after a repair did not wait for the mounts

Found by a model that tested the operator's tools.

**Symptom.** After `fsck --repair`, an unseal and a rename, a mount found the old name for 2.4 s.

**Cause.** The repair erased the sessions and the holders of all sealed trees before the mounts' leases ended.

**Fix.** The holders of a tree that stays sealed are kept, [as are their sessions](bug-repair-lock-holder-keeps-writing.md). A repair that unseals the trees waits 17 s before the shards serve.

**Test.** `RecoverySessionTest.UnsealAfterRepairWaitsForTheLeaseOfAHolder`.
