# A write ignores `CAP_FSETID` for another mount's new set-ID bit

Found by a model that compared the manual with its promises.

**Symptom.** A user with `CAP_FSETID` has a file open, and another mount sets its set-user-ID bit. The next write removes the bit, which ext4 keeps.

**Cause.** The mount read a writer's capabilities from `/proc` only if the mode that it had last fetched had a set-ID bit. Otherwise the servers decided from the uid, so root without the capability also kept the bit.

**Fix.** The first analysis missed that `capget` reads any thread's capabilities without `/proc`. Each write calls it. Only a user other than root who has the capability in the mount's user namespace costs a read of `/proc`.
Root without it registers like any user, which costs one commit per new file. The kernel's `FUSE_WRITE_KILL_SUIDGID` would be free, but a cached write, a truncation and `fallocate` lack it.

**Test.** `DefaultMountAuthorizationTest.CapabilityKeepsSetIdBitOfAnotherMountInWrite`.
