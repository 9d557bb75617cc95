# A lock call succeeded with a lock of an ended session

Found by a model that tested the clients.

**Symptom.** A process waited in `flock` while its mount was partitioned beyond the session timeout. The call then succeeded, and so did another mount's.

**Cause.** The mount checked its lease only before the request. The retransmitted request named the ended session, whose lock the next conflicting call evicted.

**Fix.** After a grant the mount waits for a valid lease again. If the session has changed, it repeats the request, or fails with EIO if the file had other locks.
A check on the server would miss a reply that is delayed beyond the expiry. There is no further request in the usual case.

**Test.** `LockGrantTest.GrantThatOutlastsItsSessionIsRepeated`.
