# A backup with a hung disk counted as current

Found by a model that tested storage and replication.

**Symptom.** `canopy status` was `healthy` after a backup had synced nothing for 40 s. `server restart` then stopped the other backup, and the shard
committed nothing while it was reported as serving.

**Cause.** A backup that had caught up once always reported that state, and a primary counted each backup that answered.

**Fix.** A replica reports a problem when its server's log sync has taken 6 s, and `server restart` waits while any member has a problem. A primary
whose entries have not committed for 6 s reports that it does not serve.

**Limits.** The server is not replaced until it is stopped or drained. A hung disk that nothing writes to is not noticed.

**Tests.** `RedundancyStatusTest.ReportsHungDiskOfBackup`, `RedundancyStatusTest.ReportsShardWhoseOnlyBackupSyncsNothing`.
