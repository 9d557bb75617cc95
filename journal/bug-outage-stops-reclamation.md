# An unavailable shard stops the reclamation of all files

Found by a model that tested the mount. No removed file's contents were deleted until the shard was back; nothing is lost.

**Cause.** The scan visited the key ranges in order, and waited for each. A mount with an open file on that shard also acknowledges no sequence number, which every scan needs.

**Fix.** Each page names the first range of the next 16 shards. After 3 s without an answer, the scan omits that shard until it has answered, so one request per shard stays pending.
An omitted orphan is only reclaimed later. The scan of the entries no longer blocks that of the orphans either. With servers of 0.2, or if the first range is unavailable, the scan still waits.

A mount that could not register an open file still stopped the reclamation. That file may have been renamed to any other shard and removed there, so since 0.4 the acknowledgement lists
such files, in a filter of 1,024 bits. A list would have no bound. Each such file also delays one in 1,024 other orphans until the shard is back.

**Tests.** `MountTimeoutTest.UnavailableShardAddsOneTimeoutAndNoScanToReclamation`, `MountShardOutageTest.ReclaimsOtherFiles`, `ReclaimsOtherFilesWhileOneIsOpenOnTheShard`, `UnregisteredFileTest`.
