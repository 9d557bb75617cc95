# An unreadable block stopped every start of a server

Found by a model that tested storage and replication.

**Symptom.** One block of a log segment returned `EIO`, and the server exited at each start.

**Cause.** Recovery quarantined only data that failed its checksum.

**Fix.** `EIO` from a read is damage of that file: a segment, a checkpoint, `identity` or `revoked_keys`. Reading the block as zeros was rejected,
because an unreadable end of the log would pass as a torn write and leave the replica intact.

**Cost.** One unreadable block of a spare segment, or a transient `EIO`, makes the server copy all its replicas again. The quarantined files are kept.

**Tests.** `DeviceErrorTest.UnreadableBlockIsDamage`, `UnreadableFileTest`.
