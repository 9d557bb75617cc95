# A snapshot that waits for one mount pauses the others for seconds (open)

Found by a model that compared the manual with the known issues.

**Symptom.** While one mount's write is stalled in its storage, `snapshot create` delays the writes of all other mounts. In the simulator, an append to another file took 1.9 s.

**Cause.** All mounts pause their writes together, so that the contents are those of one instant, and they resume only when the last one has acknowledged or the attempt has timed out.

**Proposed fix.** Give each write one deadline for all pauses, after which the attempt restarts. Snapshots would then fail more often on slow storage.

**Test.** `MountStallTest.SnapshotThatWaitsForAStalledWriteDelaysNoOtherMount`, which is expected to fail.
