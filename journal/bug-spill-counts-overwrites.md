# Overwrites keep a large replica from catching up (open)

Found by a model that tested [spilled snapshots](bug-snapshot-never-fits.md).

**Symptom.** A replica had a constant 92% of the memory limit while clients overwrote xattrs at 45 MB/s. Every spill was abandoned as too large, until the overwrites stopped.

**Cause.** `SnapshotReceiver::add_batch` counts every put as growth, including those of concurrent writes.

**Not fixed.** The receiver cannot tell the scanner's batches from concurrent ones: both are redo chunks. Without the count, it could load a state that exhausts its memory.
The sender would have to state its size, which changes the protocol; that was not tried. The attempts [have a backoff](bug-spill-repeats-without-backoff.md).

**Test.** `CapacityRecoveryTest.SpilledSnapshotIsInstalledDuringOverwrites` is expected to fail.
