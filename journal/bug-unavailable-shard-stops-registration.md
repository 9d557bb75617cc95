# One unavailable shard stopped the registration of all open files

Found by a model that tested the clients. While a mount had a file open on an unavailable shard, a renamed open file on another shard failed with EIO after 160 s.

**Cause.** One thread registered and settled all files in order, without a timeout. The second file was never registered, and its forwarding record expired.

**Fix.** Each kind of periodic work has its own `PeriodicTask`, and passes it one subtask per file. A file whose previous subtask is unfinished is skipped, and a subtask that
waits for 50 ms adds two worker threads. A sequence number is acknowledged only after all subtasks of its round have succeeded.

A timeout per file was rejected: each round would take that timeout times the number of unavailable files, and a slow shard would never complete a call.

**Cost.** One thread per blocked file and task. Beyond 4,096 such files, the others wait again.

**Still open.** The scan for orphans needs every mount's acknowledgement, so such a file [stops the reclamation](bug-outage-stops-reclamation.md).

**Test.** `PeriodicTaskTest.RepeatsSubtaskWhileOthersAreBlocked`, and `MountShardOutageTest`.
