# A partition of over 11 minutes failed a waiting call (open)

Found by a model that read the manual and the code.

**Symptom.** A waiting `fsync`, `close` or change failed with EIO when the partition ended.

**Cause.** The servers refuse a retransmission that is older than their retry records, so its outcome is unknown.

**Fix.** The mount repeats a settlement, registration or lock call as a new request. Each is idempotent or has a conflict, and the old request can no longer execute.

An `unlink`, `rmdir` or `rename` is repeated once if the name still has the inode and the ctime of its lookup, because then it had no effect.

**What remains.** Any other change of a name or attribute may have taken effect before the partition, so repeating it could undo a later change. It still fails with EIO. An absent name does not show whether a `mkdir` was followed by a removal.

**Tests.** `MountExpiryTest.FsyncWaitsOutLongPartition`, `UnlinkWaitsOutLongPartition` and `UnlinkOfChangedFileIsNotRepeated`; `MkdirWaitsOutLongPartition` is expected to fail.
