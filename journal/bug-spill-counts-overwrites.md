# Overwrites kept a large replica from catching up

Found by a model that tested [spilled snapshots](bug-snapshot-never-fits.md).

**Symptom.** A replica had a constant 92% of the memory limit while clients overwrote xattrs at 45 MB/s. Every spill was abandoned as too large, until the overwrites stopped.

**Cause.** `StateTransferReceiver::add_batch` counted every put as growth, including those of concurrent writes.

**Fix.** Each chunk states the size of the sender's state, which bounds that count. A sender of release 0.2 states none, and the count then applies alone.

**Test.** `CapacityRecoveryTest.SpilledStateTransferIsInstalledDuringOverwrites`.
