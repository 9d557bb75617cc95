# The holder of an expired lock removes the next holder's SQLite journal (open)

Found by a model that tested the fixes of the mount; release 0.4 has it too.

**Symptom.** A mount pauses beyond its session while SQLite commits by removing `db-journal`. Another host gets the lock, rolls back, and begins a transaction with a new journal. The first mount resumes, and its `unlink` removes that one.
The healthy host then gets SQLITE_IOERR_DELETE_NOENT, 4 times in about 22 pauses. If its process is killed too, half a transaction stays: 1,972 of 2,000 rows had the uncommitted value. `journal_mode=TRUNCATE` showed no error in 4 pauses.

**Cause.** An expiry fences only contents. A change of a name does not depend on the session, also for a process whose lock has expired.

**Possible fix, not tried.** An `unlink` or `rename` of a process that holds a lock carries the mount's session, and the server refuses it once that has ended. A check in the mount alone leaves the time between the check and the request.

**Test.** `MountPartitionTest.HolderOfAnExpiredLockCannotRemoveTheNextHoldersJournal` is expected to fail.
