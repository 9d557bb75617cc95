# A repair freed a lock whose holder could still write

Found by a model that tested the operator's tools.

**Symptom.** After `fsck --repair`, a second mount got an exclusive lock at once, and the first overwrote its synced data.

**Cause.** The repair erased all sessions, while a mount trusts its lease until its next renewal.

**Fix.** The repair keeps the sessions until their deadlines, and stores in each header the sequence up to which none can be renewed. After a salvage, which can lose the lock or the session itself,
the shards stay frozen for the longest lease that the session table shows, and at least the 17 s of a default one. A longer lease whose session is lost stays open as a bug: nothing records it, and the longest possible one would stop every salvage for 30 minutes. Old locks now conflict for up to a session timeout after a repair.

An attempt counted every unknown id as open for 30 s instead. That revived ended sessions, and did not cover a lost lock record.

**Test.** `RecoverySessionTest`: `RepairRefusesRenewalButKeepsLockUntilTheTimeout` and `LockThatSalvageLosesIsNotGrantedDuringItsLease`. `SalvageWaitsForALongLeaseOfALostSession` is expected to fail.
