# A snapshot that would fit the disk was not spilled

Found by a model that tested the fixes of capacity.

**Symptom.** A backup whose 400 MiB of state did not fit its memory twice had 732 MiB of free disk space. It abandoned about 50 transfers in 30 s, and its log named only the memory.

**Cause.** A spill required 125% of the state plus 256 MiB.

**Fix.** It requires the state's size plus 256 MiB. It needs no other margin, because it is abandoned once the free space falls below those 256 MiB. The log names the required and the free space.

**Test.** `CapacityRecoveryTest.SpillStartsIfItFitsBesideTheLogReserve`.
