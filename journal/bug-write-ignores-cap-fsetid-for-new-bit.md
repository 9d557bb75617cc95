# A write ignores `CAP_FSETID` for another mount's new set-ID bit (open)

Found by a model that compared the manual with its promises.

**Symptom.** A user with `CAP_FSETID` has a file open, and another mount sets its set-user-ID bit. The next write removes the bit, which ext4 keeps.

**Cause.** The mount reads a writer's capabilities from `/proc` only if the mode that it last fetched has a set-ID bit (`get_writer`). Otherwise the servers decide from the uid.

**Why it has no fix.** Every write would have to read `/proc`. The capabilities at the `open` are no substitute: a process that has dropped them since would keep the bit, which is the unsafe error.

**Test.** `DefaultMountAuthorizationTest.CapabilityKeepsSetIdBitOfAnotherMountInWrite` is expected to fail.
