# An outage splits a large append to a locked file

Found by a model that tested the mount. A partition outlasted the lease by over 10 s during appends of 16 MiB to a file with a lock. Another mount's byte landed
inside a record, as in 0.2.

**Cause.** By the code, each part waits for the lease in `check_locks`, and the retained `AppendLock` expires after 10 s.

**Open.** No fix was tried. A part that finds its retention expired and the size changed could end the call with a short count.

**Test.** None.
