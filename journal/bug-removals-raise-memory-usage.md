# Removals by short processes raise the memory usage (open)

Found by a model that tested the core.

**Symptom.** At a limit of 150 MiB, 600 runs of `canopy fs rm -r` removed 30% of 2 million files. The usage rose to 285 MiB, and creates kept failing. One run on the directories' parent lowered it to 116 MiB.

**Cause.** Each concurrent mutation of a process has its own request stream, whose retry record stays for 11 minutes after the exit. That record takes about 290 bytes, and a removed file frees about 60.
A shard limits new streams only from 4 Mi records on, whatever its capacity level.

**Proposed fix.** Apply the small token bucket of `ClientLimiter` from 90% of a limit on, so that a process reuses 64 streams. That first needs the fix of [retransmissions without a token](bug-full-retry-table-fails-writes.md),
or every failover of such a shard would make writes time out. A client could also release its streams when it closes, which needs a new message.

**Test.** `MemoryLimitTest.RemovalsOfAnExitedProcessLeaveFewRetryRecords`, which is expected to fail.
