# A mount stalled while its session partition was divided

Found by `RandomCapabilityTest`, in one of 520 seeds (512), during the work on [write capabilities](write-capabilities.md). No write was lost.

**Symptom.** One simulated mount made no progress for 60 s.

**Cause.** A handoff that reaches its limit may end between any two inode keys, and so inside a partition of the session table. A renewal reads all 35 records.
It became a transaction between two shards, which took longer than the test's session timeout of 1 s.

**Fix.** A handoff never ends inside a partition. One that an earlier release has left divided still works, and a move of its slot joins it.

**Test.** `SmallHandoffSessionTest.MoveDoesNotDivideAPartition`. On the commit where seed 512 failed, this fix alone made it pass.
