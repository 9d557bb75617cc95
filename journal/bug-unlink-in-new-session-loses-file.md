# A file that was unlinked just after a session's replacement gave EIO

Found by a model that tested the mount.

**Cause.** A file without links counted as lost unless it was seen linked in the current session, because its reclamation may have begun. A reclaimer that had listed the orphan deleted its object without another request, at any later time.

**First fix.** Every later lookup counted, not only that of the open. That covered only this mount's own unlink.

**Fix.** The reclaimer first commits a claim, which fails after a registration and makes each later one fail. So a mount keeps every orphan that it can register, also one that had no link before its session ended.

| Rejected | Why |
| --- | --- |
| Compare the orphan's ctime with the start of the session | A settlement raises it too, and it depends on clocks. |
| Claim only for some time after an expiry | It saves a background commit, but the returning mount cannot tell which scans have claimed. |

**Tests.** `MountExpiryTest.FileThatAnotherMountUnlinksInTheNewSessionIsWritable`, `ClaimedOrphanIsLostAndRegisteredOneIsNotReclaimed` and `OrphanThatIsRegisteredAfterItsListingKeepsItsObject`.
