# On NFS 3, appends were lost and written files read as empty (open)

Found by a model that tested the mount with an NFS server and two client hosts.

**Symptom.** The NFS server restarted while one host was cut off. That host's append then overwrote the synced appends of another. Without any fault,
a mount read a written file as empty, or failed with EIO, if it had looked for the object just before its creation. NFS 4.2 showed neither.

**Cause.** A restarted server forgets the locks that are not reclaimed, and an NFS 3 `WRITE` names no lock, so the server accepts its retransmission (RFC 1813, 3.3.7).
NFS 3 also has no change attribute: the client keeps a negative dentry while the directory's times are unchanged (`nfs_neg_need_reval`), which a create in the same tick leaves them.

**Fix.** A mount refuses NFS before version 4, unless `--unknown-storage trust` states that all mounts run on one host. `lookupcache=positive` would cure only the second fault.
No client can revoke another's `WRITE`; a lock that survived the restart would have to be broken after a crash, with the same race.

**Cost.** A data directory on NFS 3 must be remounted with version 4 before the upgrade. Not tested: an NFS 4 server whose change attribute is only a coarse ctime.

**Test.** `StorageCheckTest.RefusesNfs3UnlessTrusted`.
