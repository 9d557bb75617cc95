# One hung data directory blocks new mounts, `df` and all reclamation (open)

Found by a model that compared the manual with the known issues.

**Symptom.** While the server of one data directory hangs, a new mount does not start, `df` waits, and no directory's objects are deleted.

**Cause.** `DataDirectorySet::probe_directories` and `read_usage` visit the directories in turn, and a mount probes them before it starts. The reclaimer has one thread for all of them.

**Proposed fix.** A worker and a timeout for each directory, and the last known usage for one that is late.

**Test.** `MountBlockedCallTest.NewMountDoesNotWaitForOneHungDataDirectory`, which is expected to fail.
