# The scan of a snapshot failed at a range boundary in a deep directory

Found by `canopy_simulator --features`, which runs fsck on its snapshots.

**Symptom.** The scan behind `fsck`, `snapshot diff` and `snapshot list --retained` threw `std::out_of_range` if a range began after a slot of a directory whose placement has 169 to 172 bytes.

**Cause.** The end of a slot looks like a placement with one more step. To route the request, the client truncated that to the maximum size, in the middle of the step.

**Fix.** It uses the longest whole placement that fits.

**Test.** `SnapshotDiffTest.ScansFromTheEndOfASlotInADeepDirectory`.
