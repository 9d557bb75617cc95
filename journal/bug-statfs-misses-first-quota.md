# `df` of an idle mount point missed its first quota

Found by a model that tested the mount.

**Symptom.** After `quota set /`, `statfs` of the mount point showed no quota until a `stat` or a lookup.

**Cause.** It relied on cached attributes, because `umount` calls it, also during an outage.

**Fix.** It asks the cluster, and uses the cached attributes after 2 s without an answer.

**Cost.** One round trip; up to 2 s for an `umount` during an outage.

**Test.** `StatfsOfIdleMountPointShowsItsFirstQuota`.
