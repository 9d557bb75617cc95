# An open file on an unavailable shard stopped the settlement of others

Found by a model that tested the operator's tools. An open file on a serving shard grew to 87 MiB under a quota of 1 MiB, and the library reported the size 0.

**Cause.** The periodic settlement ran only after the registration of all open files had succeeded.

**Fix.** [Subtasks per file](bug-unavailable-shard-stops-registration.md), in a separate task.

**Test.** `MountShardOutageTest.SettlesOtherFiles`.
