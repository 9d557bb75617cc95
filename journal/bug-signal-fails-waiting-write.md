# A routine signal failed a waiting write

Found by a model that tested the mount.

**Symptom.** During an outage, `sed` got SIGSTOP and SIGCONT. Its write failed with EINTR, and its line was missing.

**Cause.** A wait for the lease counted as a repeatable read, which any signal ends after 5 s, whichever call it served.

**Fix.** No wait of a write, `fsync`, truncation, `fallocate`, writable open, unlock or non-blocking lock counts as repeatable. That includes the check of a quota. There is no cost.

**Test.** `MountOpenFileTest.StopSignalDoesNotFailWriteThatWaitsForTheLease`.
