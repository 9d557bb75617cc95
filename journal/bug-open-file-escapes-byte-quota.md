# An open file escaped the byte limit

The first case was a limit in the manual of 0.2. A model that tested the clients found the second.

**Symptom.** Writes through a descriptor never failed with EDQUOT if the descriptor was older than the quota, or if the file had been renamed and its former directory removed.

**Cause.** The mount asked only if the cached attributes of the directory of the last lookup showed a quota. Nothing refreshes those while a program only writes, and a rename did not update the directory.

**Fix.** A rename on the mount updates the file's directory. A file that has been open for a second asks once a second also if no quota is known.
That query waits for 50 ms at most, and a later write uses a late answer, so writes outside quotas still proceed during an outage.

**Cost.** One read per second for each file that is being written.

**Open.** An inode does not record its directories, so the mount cannot follow another mount's rename until it looks the new name up.

**Tests.** `MountOpenFileQuotaTest`; `AppliesAfterAnotherMountRemovesTheFormerDirectory` is expected to fail.
