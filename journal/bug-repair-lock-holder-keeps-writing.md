# A repair freed a lock whose holder could still write

**Fixed in 0.4.** What remained needed a mount of 0.2, which [is refused](no-mixed-versions.md). The rest describes release 0.3.

Found by a model that tested the operator's tools.

**Symptom.** After `fsck --repair`, a second mount got an exclusive lock at once, and the first overwrote its synced data.

**Cause.** The repair erased all sessions, while a mount trusts its lease until its next renewal.

**Fix.** The repair keeps the sessions until their deadlines, and stores in each header the sequence up to which none can be renewed. After a salvage, which can lose the lock or the session itself,
the shards stay frozen for the longest lease that the session table shows, and at least the 15 s of a default one, plus 4 s. Old locks now conflict for up to a session timeout after a repair.

The timeout of a lost session may be unknown, and the longest possible lease would stop every salvage for 30 minutes. So no mount's lease exceeds 15 s. That costs availability: with a
`--session-timeout` above 30 s, writes wait after 15 s without contact. Locks still last for the whole timeout.

A mount of 0.2 keeps its longer lease. So each primary reports the longest timeout above 30 s among its open sessions, a controller records it in the shard's entry of the map, and a salvage waits for half of it.
The map changes when that value does. `SalvageWaitsForALongLeaseOfALostSessionOfRelease02` and `SalvageDoesNotWaitForALongSessionThatWasClosed` test it.

**Still open** if etcd lacks the record: it was down since the session began, or has lost its data, or the shard failed within a heartbeat. A mount of 0.2 computes its lease itself, so the only remedies would be to refuse it
while etcd is down, or to stop each such salvage for 30 minutes. `SalvageWaitsForALongLeaseOfRelease02ThatBeganWithoutEtcd` is expected to fail.

An attempt counted every unknown id as open for 30 s instead. That revived ended sessions, and did not cover a lost lock record.

**Test.** `RecoverySessionTest`: `RepairRefusesRenewalButKeepsLockUntilTheTimeout`, `LockThatSalvageLosesIsNotGrantedDuringItsLease` and `SalvageWaitsForALongLeaseOfALostSession`.
