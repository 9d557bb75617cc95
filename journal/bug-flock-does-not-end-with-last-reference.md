# A `flock` does not end with the last reference to its file (open)

**Since 0.4,** a mount has no passthrough, so a mapping keeps its `flock`. The late release remains.

Found by a model that tested the mount. With passthrough, `close` releases a `flock` although a mapping remains. In any mode, the last `close` or `munmap` returns before the lock is released.

**Cause.** RELEASE is the only request for the end of a description. `backing_file_mmap` makes a mapping refer to the object instead, so the kernel sends the same requests with and without a mapping, and none at `munmap`.
`fuse_file_release` waits for the reply only on `fuseblk` and virtiofs, and a FLUSH does not tell whether its descriptor is the last.

**Attempt.** The locks of a mappable description were kept until its file was released, which waits until no process has the object open for writing. But any other writable descriptor, such as the contender's, then keeps the lock, and
`MountCloseTest.ReleaseKeepsFlockOfNextDescription` hung. `/proc/PID/maps` does not tell through which description a file was mapped, and polling it would keep a lock after `munmap`.

**Tests.** `MountLockScopeTest.MappingKeepsFlockAfterClose`. `FlockEndsWithTheLastReferenceToItsFile` is expected to fail.
