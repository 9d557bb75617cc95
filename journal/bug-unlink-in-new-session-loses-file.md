# A file that was unlinked just after a session's replacement gave EIO (open)

Found by a model that tested the mount.

**Cause.** A file without links counts as lost unless it was seen linked in the current session, because its reclamation may have begun. Only the lookup of the open counted.

**Fix.** Every later lookup counts too, and an unlink on this mount begins with one.

**What remains.** Another client's unlink before the file is registered again, which takes up to 8 s. The inode does not record in which session's time it lost its last link.

**Attempt.** Accepting each orphan whose registration succeeds passed the test, but is not safe: a reclaimer that has listed the orphan deletes its object without another request, at any later time. Two mounts could then write to different objects.
The orphan's ctime cannot replace the missing record, because a settlement raises it too.

**Tests.** `MountExpiryTest.FileThatIsUnlinkedInTheNewSessionIsWritable`; `FileThatAnotherMountUnlinksInTheNewSessionIsWritable` is expected to fail.
