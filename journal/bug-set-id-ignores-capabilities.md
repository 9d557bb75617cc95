# Set-ID bits followed uid 0 instead of CAP_FSETID (open)

Found by a model that tested the clients. A write by root without that capability kept the bits, and one by a user with it removed them. A non-owner's `chown(-1, -1)` lacked its EPERM.

**Cause.** The servers know only ids. And a `chown(-1, -1)` sends the same request as the removal of the bits before a write.

**Fix.** For a file with a set-ID bit, each write reads the capability from `/proc`, and reports uid 0 only with it. The mount recognizes a `chown` by its system call.
If it may not trace the caller, it assumes a `chown` unless the file is open for writing on this mount; then that call still succeeds without an effect. For a bit that this mount has not seen, uid 0 still decides.

**Test.** `DefaultMountAuthorizationTest.CapabilityDecidesWhetherAWriteKeepsSetIdBits` and `ChownWithoutIdsOfAnotherUsersSetIdFileFails`. `UntraceableChownWithoutIdsOfAnotherUsersSetIdFileFails` is expected to fail for an open file.
