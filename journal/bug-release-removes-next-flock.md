# A close removed the next holder's flock or OFD lock

Found by two models, one of which tested the mount.

**Symptom.** Eight processes on one mount repeated `open`, `flock(LOCK_EX)`, an increment, `fsync` and `close`. Two held the lock at once, and 456
increments left the counter at 400.

**Cause.** The kernel derives the owner of these locks from the address of its `struct file`, which the next `open` reuses while the asynchronous
`RELEASE` is pending. The new request passed for a repetition, and the release then unlocked that owner.

**Fix.** A flock's owner is the mount's own description, which lives until its release has been handled. That is impossible for OFD locks, which FUSE
does not tell from those of one process with two descriptors. So the mount records through which description each range was last locked, and a release
selects and unlocks only its own ranges, under one call lock. A new description therefore no longer inherits the other ranges of a closed one either.

**Cost.** A release that has been overtaken sends one request per remaining range instead of one in all.

**Tests.** `MountCloseTest.ReleaseKeepsFlockOfNextDescription` and `ReleaseKeepsOfdLockOfNextDescription` (4 to 23 double grants in 150 before the fix);
`LockReleaseTest.ReleaseRemovesOnlyItsOwnRangesOfAReusedOwner`.
