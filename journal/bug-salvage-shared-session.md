# Two mounts shared a session after a salvage

Found by a model that tested the operator's tools.

**Symptom.** After the loss of the session table, two running mounts had one session id. The unmount of one ended the other's lock, and a third mount got it.

**Cause.** A new header of partition 0 started its sequence at 0, so it issued the id that another mount then renewed. An old header skipped a constant, which repeated the ids of a lost repair.

**Fix.** A new header, and each header in a repair, continues from the cluster's time in milliseconds times 256. A header that is ahead of the clock skips 2³². Ids of partition 0 now take 7 bytes.

**Test.** `RecoverySessionTest`: `LostSessionTableRepeatsNoId` and `OldSessionTableRepeatsNoIdOfALostRepair`.
