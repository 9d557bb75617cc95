# A killed process kept its fcntl lock

Found by two models, one of which tested the mount.

**Symptom.** A worker locked and wrote a file through an inherited descriptor, and was killed while a commit took over 50 ms. Its lock stayed for
as long as its parent kept the descriptor.

**Cause.** The fatal signal is still pending during the exit's `FLUSH`. It interrupted the settlement, the handler returned before the unlock, and the
kernel never repeats a `FLUSH`. Any other failed settlement skipped the unlock too, also in `RELEASE`, which moreover stopped at its first error.

**Fix.** No signal interrupts the unlock of a close, and it also follows a failed settlement. That is safe because the mount then remains a writer, so the
next holder reads the size from the object. An unlock in the background was not built: it could remove the same owner's next lock.

**Cost.** During an outage, a killed process that holds an fcntl lock exits only when the cluster answers, as one that exits normally always did.

**Tests.** `MountCloseTest.ProcessThatIsKilledDuringOutageLosesItsLock`, `LockReleaseTest.FailedSettlementDoesNotKeepLocks`.
