# A path through a symlink to a moved directory failed with ESTALE

Found by a model that checked the fix of [a directory's lost lock](bug-directory-lock-lost-after-move.md); no release had it. After another mount had moved a directory, about 45 of 100 calls
that reached its new path through a symlink failed while a local process renamed unrelated files.

**Cause.** `__d_unalias` could not take the rename mutex, so the kernel retried the call. The retry's `READLINK` cleared the thread's unconfirmed move, so its lookup counted as a later call, got the same node, and failed again.

**Fix.** A thread that has started a move repeats none until a getattr proves that it is in another system call.

**Test.** `NodeTableTest.RetryThroughASymlinkAfterFailedMoveGetsANewNode`.
