# Writes after a host's suspension succeed and are lost

Found by a model that read the code, and shown by another with two virtual machines on NFS 4.

**Symptom.** A machine was suspended beyond its session, and another host took its file over. For up to 4 s after the resumption, writes succeeded, also with `O_SYNC`: 40 of 213 appends were lost.

**Cause.** The suspended clock made the lease seem valid. On network storage, a mount saved the check of the superseded mark after each write, and left the proof to the next settlement. A synchronous write makes none.

**Fix.** A change succeeds only if its object has no mark afterwards, on all storage. The deferred proof is deleted, and so are the flushes before a settlement, a yield, a takeover and an announcement, because each change now flushes.

**Rejected.** A settlement after each synchronous write costs a commit, and leaves plain writes wrong. `CLOCK_BOOTTIME` does not cover a paused virtual machine.

**Cost.** One GETATTR per write on NFS. On other network storage, one `close` of a duplicate descriptor and one forced `statx`. No request to the cluster.

**Tests.** `CapabilityTest.OnNetworkStorageAWriteAfterAStoppedClockFails`. `RandomCapabilityTest` now also runs on network storage.
