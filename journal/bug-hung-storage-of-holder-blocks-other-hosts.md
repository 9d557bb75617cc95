# A holder whose storage hangs blocks other hosts' writes without a limit (open)

Found by a model that tested the contents of files on NFS.

**Symptom.** One host lost its link to the NFS server, and kept that to the cluster. It had an idle shared log open. Every other host's append waited until that link returned.

**Cause.** A mount answers a recall with a settlement, which first reads the object's state. On a hard NFS mount that call blocks. `FileWriter` releases the capability without a settlement only after an error.
The renewals use no storage, so the session does not expire either.

**Proposed fix.** If no change is running, release the capability once that read has taken a second. If a change has blocked for a session timeout while a recall waits, end the session, so that another mount takes the file over.

**Test.** `MountBlockedCallTest.AppendDoesNotWaitForAnIdleHolderWhoseStorageHangs`, which is expected to fail.
