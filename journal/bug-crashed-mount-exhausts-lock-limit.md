# The locks of a crashed mount counted toward the limit

Found by a model that read the code. After a crash with 4,096 locks on a file, other mounts got ENOLCK for every free range.

**Cause.** Only a conflict made a mount evict an ended session.

**Fix.** After ENOLCK, the mount asks for the sessions with the most locks (`ListLockingSessions`), evicts one that has ended, and repeats the call.

**Cost.** A new call. A real ENOLCK takes one more request for each of up to 1,024 locking mounts.

**Test.** `MountExpiryTest.LocksOfCrashedMountDoNotCountTowardTheLimit`.
