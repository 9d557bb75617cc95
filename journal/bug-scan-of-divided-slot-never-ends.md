# The scan for a crashed mount's files never ended in a divided slot

Found by `RandomSessionTest`.

**Symptom.** One transaction moved between two shards without end, and kept a file's entry locked.

**Cause.** A handoff can divide a slot, so that an entry and its inode key have different owners. `SeparateWrittenFiles` locked the entry and moved to the other owner, where its next run began with the scan, and moved back.

**Fix.** A run that holds locks continues with those entries instead of a new scan.

**Test.** `MountExpiryTest.FileOfCrashedMountIsSettledIfAMoveHasDividedItsSlot`.
