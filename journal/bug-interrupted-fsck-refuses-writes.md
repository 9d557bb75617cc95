# The cut of an interrupted `fsck` can fill a server's memory (open)

Found by a model that followed the leads of earlier tests.

**Symptom.** Servers used 278 of 400 MiB when Ctrl-C ended `canopy fsck`. Clients then replaced xattrs by values of the same size. The primary reached its limit, and creates failed with ENOSPC for a minute.
An interrupted or slow `backup create` has the same cause.

**Cause.** A shard keeps a cut until 60 s after its last read, and does not notice that the reader has exited. The cut's old records count as memory usage, but their bound of 1 GiB ignores the server's limit.

**Proposed fix.** Close a cut when its reader disconnects, and drop one that holds many bytes when the server reaches its limit. The shard knows only its members' highest capacity level, which includes their disks.
Dropping every cut at that level would make a backup of a full cluster impossible, so the shard needs its own server's memory usage.

**Test.** `MemoryLimitTest.ShardAtItsLimitDropsTheCutOfAnExitedReader`, which is expected to fail.
