# An overwrite kept the old mtime

Found by a model that tested the mount.

**Symptom.** On NFS, a file was overwritten in place and renamed while open, and another mount called `stat`. The mtime never changed.

**Cause.** A predicted settlement, like an import, records no mtime of the object, so the server compared with the ctime, which the rename had raised. The other
mount found no change, and the writer took its write as covered.

**Fix.** The reply to a registration tells if that mtime is unknown. The writer then settles before its change, so no clocks are compared. That costs one commit,
once per file. Recording which settlement covered a write would have changed the format of inodes.

**Test.** `MtimeBaselineTest.OverwriteAndRenameAfterPredictedSettlementSetMtime`.
