# In a sealed tree, an interrupted lock call kept its lock

Found by a model that tested a fix; no release had the bug.

**Symptom.** A blocking `flock` failed with EINTR in an outage. The servers then granted it, and other mounts waited until the descriptor was closed.

**Cause.** The [deferred unlock](bug-signal-does-not-end-lock-wait.md) is a part of the periodic registration, which omitted sealed files.

**Fix.** It includes each file on which a lock call has been interrupted.

**Test.** `MountSignalTest.InterruptedLockInSealedTreeIsNotHeldAfterOutage`.
