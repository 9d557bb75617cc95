# A mount stalls while its session partition is divided (open)

Found by `RandomCapabilityTest`, in one of 520 seeds (512), during the work on [write capabilities](write-capabilities.md). No write was lost. Later changes of timing make that seed pass.

**Symptom.** One simulated mount made no progress for 60 s.

**Probable cause.** A move had divided the records of its session partition between two shards, so each renewal was a transaction that took longer than the test's session timeout of 1 s.

**Fix.** None was tried. A range boundary should never divide a session partition.

**Test.** None.
