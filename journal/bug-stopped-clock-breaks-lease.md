# A stopped clock breaks the read lease

Found by the random tests of stale reads, when the [lease](read-confirmation.md) was added.

**Symptom.** With `read_lease_ms`, a primary whose clock had stopped, as in a suspended virtual machine, answered reads after it had been replaced.

**Cause.** Under a lease a primary answers without a message. A pause during which all its clocks stand still is invisible to it, so no lease can be safe in the fault model.

**Fix.** No primary uses a lease, and no backup grants one. The setting is still accepted: a primary of 0.2 may hold a lease during an upgrade, so a new primary still waits for its end.
`spec/reads.pml` keeps the lease for that wait.

**Cost.** Where the lease was on, reads take three hops instead of two. The stale reads under a lease also served to show that the random seeds detect such reads; [another control](weakened-tests.md#safeguards-without-a-test) replaces that.

**Tests.** `RandomStaleReadTest.CountersNeverDecreaseWithLeaseSetting`, `ReadLeaseTest`.

**Since 0.4.** `CountersNeverDecreaseWithLeaseSetting` was removed in 1f48e1f4, when [the code for old programs was deleted](no-mixed-versions.md).
