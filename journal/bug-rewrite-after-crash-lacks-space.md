# Rewriting a crashed job's file failed with ENOSPC

Found by a model that followed other testers' leads. A job had filled 60% of the storage when its mount was killed. Its repetition on another host opened the file with `O_TRUNC`, and got ENOSPC at once. The old contents were deleted 2 s later.

**Cause.** The truncation starts a new generation, and the reclaimer deletes the old one. `SpaceWaiter` waited only for removed files.

**Fix.** It also waits for files with a superseded generation, as after any takeover or the deletion of a snapshot. It skips those that snapshots or a trash keep, which would delay a true ENOSPC by a minute.

**Cost.** On full storage, one request per such file and scan.

**Test.** `MountStorageKindsTest.RewriteWaitsForTheSpaceOfTheSupersededGeneration`.
