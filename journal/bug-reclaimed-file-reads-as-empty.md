# A file that was reclaimed during a pause read as empty

Found by seed 18 of `RandomSessionTest`, after a change of timing.

**Symptom.** A mount opened a file before its first settlement, and paused past its session. Another mount wrote, closed and removed the file, which was then reclaimed. A `read` returned 0 instead of EIO, until the next periodic registration.

**Cause.** A missing object is an error only if the inode has blocks, and this mount had last seen it without any.

**Fix.** A read that finds no object waits for the lease, and registers the file if the session has changed since its open. That fails for a reclaimed file.

**Test.** `MountExpiryTest.FileThatWasWrittenAndReclaimedDuringAPauseDoesNotReadAsEmpty`.
