# A file that was unlinked just after a session's replacement gave EIO (open)

Found by a model that tested the mount.

**Cause.** A file without links counts as lost unless it was seen linked in the current session, because its reclamation may have begun. Only the lookup of the open counted.

**Fix.** Every later lookup counts too, and an unlink on this mount begins with one.

**What remains.** Another client's unlink before the file is registered again, which takes up to 8 s. The inode does not record in which session's time it lost its last link.

**Tests.** `MountExpiryTest.FileThatIsUnlinkedInTheNewSessionIsWritable`; `FileThatAnotherMountUnlinksInTheNewSessionIsWritable` is expected to fail.
