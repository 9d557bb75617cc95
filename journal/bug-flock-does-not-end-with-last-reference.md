# A `flock` does not end with the last reference to its file (open)

**Since 0.4,** a mount has no passthrough, so a mapping keeps its `flock`. The late release remains only for a holder whose mount does not answer within 2 s.

Found by a model that tested the mount. With passthrough, `close` releases a `flock` although a mapping remains. In any mode, the last `close` or `munmap` returns before the lock is released.

**Cause.** RELEASE is the only request for the end of a description. `backing_file_mmap` makes a mapping refer to the object instead, so the kernel sends the same requests with and without a mapping, and none at `munmap`.
`fuse_file_release` waits for the reply only on `fuseblk` and virtiofs, and a FLUSH does not tell whether its descriptor is the last.

**Attempt.** The locks of a mappable description were kept until its file was released, which waits until no process has the object open for writing. But any other writable descriptor, such as the contender's, then keeps the lock, and
`MountCloseTest.ReleaseKeepsFlockOfNextDescription` hung. `/proc/PID/maps` does not tell through which description a file was mapped, and polling it would keep a lock after `munmap`.

**Fix.** The kernel has queued the RELEASE when the close returns. So before a non-blocking lock or a query reports a conflict, the holder's mount reads its queue, finishes those unlocks, and acknowledges that. The call is then repeated.
That replaces five polls in 15 ms, which served only `flock`. The notice is a `kRecall` with a sender; a mount of 0.4 gives up its capability instead, and does not answer.

**Cost.** A refused `fcntl` lock takes three round trips instead of one, and a refused `flock` three instead of five. With a paused or crashed holder it takes 2 s, once per open file.

**Tests.** `MountLockScopeTest.MappingKeepsFlockAfterClose`, `NonBlockingLockFollowsTheLastClose`. `FlockEndsWithTheLastReferenceToItsFile` is expected to fail.
