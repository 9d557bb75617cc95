# A file that is opened during a takeover reads the old generation

Found by `RandomCapabilityTest`, when it first ran on network storage.

**Symptom.** A read missed an append that had returned 40 ms earlier.

**Cause.** A reader on network storage looks for the superseded mark every 100 ms, and a takeover waits twice as long after its mark. An open during the copy saw the mark and no successor, and still counted as such a check.

**Fix.** That open no longer counts, so each read looks for the successor.

**Wrong guess.** A stopped clock of the reader. That has the same effect for 100 ms, but only on a descriptor that was neither opened nor locked since, which close-to-open consistency permits.

**Test.** `RandomCapabilityTest`, seeds 2 and 26 on network storage.
