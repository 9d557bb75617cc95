# A quota charges a truncated file's former size

Found by a model that tested the mount.

**Symptom.** One mount kept an 85 MiB log open, and another truncated it. After the first had written 16 MiB elsewhere, the quota counted the log's old size again, and refused calls. A failed `ftruncate` stayed charged too.

**Cause.** A mount remembers each file's highest size until it reports it, and forgot it only at a local truncation or the close. The server keeps a reported size until a settlement changes the inode.

**Fix.** The mount forgets that size when the capability ends, which each remote truncation forces. After a failed change it reports the actual size.
A check of the content version in the server was rejected: each remote `stat` can raise it, which would discard valid reports.

**Cost.** One request after a failed change in a quota.

**Tests.** `MountOpenFileQuotaTest.SizeBeforeARemoteTruncationIsNotChargedAgain`, `FailedCallIsNotCharged`.
