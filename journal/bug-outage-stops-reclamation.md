# An unavailable shard stops the reclamation of all files (open)

Found by a model that tested the mount. No removed file's contents are deleted until the shard is back; nothing is lost.

**Cause.** The scan visits the key ranges in order, and waits for each. A mount with an open file on that shard also acknowledges no sequence number, which every scan needs.

**Not built.** A server could omit the ranges of silent shards from its cursor, but an idle healthy shard counts as silent too, so its orphans might never be reclaimed.
A timeout in the mount would need the end of the range, which only the servers know, and would leave one request pending per scan.

**Test.** `MountShardOutageTest.ReclaimsOtherFiles` is expected to fail.
