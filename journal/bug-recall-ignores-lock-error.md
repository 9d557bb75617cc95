# A recall ignored the failure of its locks

Found by a model that read the code. No release had it.

**Symptom.** If the storage refused the lock that names the range of a [recall](mount-page-writeback.md), as with ENOLCK, the write succeeded, and another mount's mapping could keep the old bytes.

**Cause.** The holder of a token drops only the ranges that it finds. If it found a part of them, or those of another recall, it kept the other pages. A refused lock of the recall itself counted as a paused holder.

**Fix.** The recall fails with ENOLCK, and so does its `write`, truncation, `fallocate` or `fsync`. A `write` that has already taken effect succeeds, because a repeated append would duplicate it.
Its range stays in the list of deferred recalls, which the next `write` or `fsync` repeats.

**Tests.** `MountPageWritebackTest.WriteFailsIfRangeOfItsRecallCannotBeLocked`.

**Since 0.4.** `WriteFailsIfRangeOfItsRecallCannotBeLocked` was removed in a7e993fe, when [write capabilities](mount-capabilities.md) replaced the path of file contents.
