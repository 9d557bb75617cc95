# Large requests to an unavailable shard blocked a whole connection

Found by a model that tested the fixes of the core and the clients.

**Symptom.** 600 waiting `setxattr` calls of 60 kB blocked a `stat` on another shard.

**Cause.** The new [limit on bytes in flight](bug-large-requests-time-out.md) was shared by all shards.

**Fix.** Requests over 1 KiB are counted and queued per predicted shard. The 32,768 lanes are still shared.

**Test.** `OutageIsolationTest.LargeRequestsToTheShardDoNotBlockOthersOfTheirProcess`.
