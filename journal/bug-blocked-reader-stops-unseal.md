# A blocked reader stopped an unseal (open)

Found by a model that tested policies. A process read a sealed file and then slept in state D outside the mount. `subtree unseal` had not returned after 75 s.

**Cause.** A kernel timeout starts when the caller processes the reply. The mount assumed that a thread in state D may not have done so.

**Fix.** The mount reads such a thread's kernel stack, and stops waiting if no frame belongs to FUSE. A deadline would let a stalled caller cache outdated names after the unseal.

**Still open.** The mount keeps waiting if it lacks `CAP_SYS_ADMIN`, which the stack requires, or if the thread is blocked in any FUSE file system.

**Test.** `KernelTimeoutsTest.ThreadThatIsBlockedOutsideFuseHasProcessedItsReply`.
