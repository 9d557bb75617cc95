# An open file escapes the byte limit

The first case was a limit in the manual of 0.2. A model that tested the clients found the second.

**Symptom.** Writes through a descriptor never failed with EDQUOT if the descriptor was older than the quota, or if the file had been renamed and its former directory removed.

**Cause.** The mount asked only if the cached attributes of the directory of the last lookup showed a quota. Nothing refreshes those while a program only writes, and a rename did not update the directory.

**Fix.** A rename on the mount updates the file's directory. A file that has been open for a second asks once a second also if no quota is known.
That query waits for 2 s at most, and only once per outage, so writes outside quotas still proceed. With 50 ms, a loaded cluster missed the promised second.
At first each open file waited those 2 s, which a model that tested recovery found. Now, while one query is late, the mount's other files wait 50 ms.
So during one shard's outage, a slow response of another shard delays a quota that the mount does not know yet.

For another mount's rename, the server stores the new name in the inode's entry hint, if either directory has a quota or the file has a `FileState`: a mount or an import has created, written or registered it. The second link of such a file stores its name too, because an unlink of the first may follow. The mount asks about both the file and its last known directory.
The answer for the file counts if the hint is still its only name.

**Cost.** Two reads per second for each file that is being written, and the hint in each such file that was linked or moved to another directory: the name and the directory's key.

No hint led to a remaining first or third name, or to a file without a `FileState` that was moved outside quotas.

**Last fix.** The hints are gone: the inode lists the quotas of its names, and the mount asks only about the file. See [Quotas](quotas.md).

**Tests.** `MountOpenFileQuotaTest`.
