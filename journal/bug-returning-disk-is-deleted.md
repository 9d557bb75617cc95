# A disk with the only copy of lost writes was deleted

Found by a model that reviewed the design.

**Symptom.** A shard had served from undetected old copies. When a current disk returned, its server deleted the replica, with the acknowledged writes, and `status` was `healthy`.

**Cause.** Every divergence was taken for a salvage.

**Fix.** The map records the last salvage and [where each cold start continued the log](cold-start.md#returning-disks). A replica whose commits no salvage explains is kept and reported.
A starting server also reports its replicas' commits before it can learn that it must remove one, so a joining server's disk is a witness too.

**Limit.** A rebuilt map lacks the earlier cold starts. A disk from before them is then kept only if the primary retains the entries that contradict it.

**Tests.** `ColdStartTest`: `KeepsReturningDisk*`, `SalvageReturnsToTheKeptDisks` and `DiskOfJoiningServerShowsOldDisksOfMembers`.
