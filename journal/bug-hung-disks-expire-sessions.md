# Hung disks expired the session of a running mount

Found by a model that tested the servers. Release 0.2 has it too.

**Symptom.** All disks hung for 45 s while other mounts started. Afterwards a connected mount had lost its locks, and its descriptors failed with EIO.

**Cause.** A primary keeps executing while its backups answer heartbeats, also if nothing commits. A mount renews again only after the reply to its previous renewal, but each
session call of another mount advanced the session clock. Each step was bounded, and their sum was not.

**Fix.** The session clock stops once entries have waited for longer than one step without any commit. So such an outage counts for about two steps, or half of the least timeout.
Suspending the shard instead would also stop its reads of committed records. A stopped clock only delays expiries, so no lease depends on it.

**Tests.** `SessionTest.LockSurvivesCallsOfOtherMountsWhileAllDisksHang`.
