# A user removed another user's file from a sticky directory

Found by a model that tested the mount. Two users took turns with one name, and the first one's `unlink` on another mount removed about 0.7% of the second one's files.

**Cause.** The kernel checked the sticky bit against the caller's own file. A concurrent lookup then gave the name to the other user's node, which the mount approved.

**Fix.** The entries of an unlink, rmdir or rename never count as checked by the kernel. The servers check the caller's ids, unless it has `CAP_FOWNER` for that inode, or `CAP_DAC_OVERRIDE` for a
moved directory. Approving the thread's own lookups would still trust replies that the kernel can discard. It costs no request.

**Test.** `MountAuthorizationTest.ConcurrentLookupDoesNotApproveAnotherVictimInStickyDirectory`.
