# Killing a writer during a copy discards another process's stores

Found by a model that tested the mount. Release 0.4 has it too.

**Symptom.** After a snapshot, one process stored to a mapping. Another's `pwrite` began the copy of the object, and was killed. The mapping reverted to its old bytes, and `msync` failed with EIO.

**Cause.** Any failure of a takeover, also EINTR and ENOSPC, counted as the loss of the capability, although no other mount had got it.

**Fix.** After such an error a mount keeps an exclusive grant, and its next change asks the cluster whether it needs a generation. A second attempt gets the number after the abandoned one, which no longer counts as another mount's.
The superseded mark still fails any change that a complete successor lacks. An interrupted check of the previous grant no longer discards pages either.

**Rejected.** An uninterruptible copy would make a killed process wait for minutes, and not cover ENOSPC.

**What remains.** The grant is still lost, with EIO from `msync`, if the kill falls into the two requests that follow the copy and those take over 50 ms,
or if a snapshot's pause or a remote write comes before the next change while an expired holder's generation is pending.

**Test.** `MountStalledWriteTest.FailedCopyKeepsTheStoresOfAMapping`.
