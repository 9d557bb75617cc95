# A seal missed an open writer during another shard's outage

Found by a model that followed other models' leads. `subtree seal` succeeded although a file was open for writing, whose next write failed with EROFS.

**Cause.** The mount registered its open writers one at a time, and waited for the first, whose shard was paused.

**Fix.** [Subtasks per file](bug-unavailable-shard-stops-registration.md).

**Test.** `MountShardOutageTest.RegistersOtherWriters`.
