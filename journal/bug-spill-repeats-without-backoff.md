# A snapshot that did not fit was written to disk without end

Found by a model that tested [spilled snapshots](bug-snapshot-never-fits.md), which caused it.

**Symptom.** A backup wrote 6,996 MiB in 25 s, in 36 attempts, to the disk of its log.

**Cause.** Sessions were paced only above the memory margin, and a spill takes no memory.

**Fix.** After an abandoned spill, the next one waits for 10 s, doubling up to 640 s. Attempts in between use memory, as they did before spills existed.

**Test.** `CapacityRecoveryTest.StateTransferThatAloneExceedsTheMemoryLimitIsNotLoaded` bounds the spilled chunks.
