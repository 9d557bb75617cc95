# No standby recorded commit positions

Found by a model that tested storage and replication.

**Symptom.** With the active controller down, disks that were 130 s old served as `healthy`, with 0 of 1,247 acknowledged files.

**Cause.** The periodic record justified no takeover, so every standby dropped it. Each restart of a controller also began a new interval.

**Fix.** Each controller tracks, per shard, how long the map has been behind a position that it knows. After the interval and 2 s more, that
justifies a takeover. One deadline per standby would not do: it makes the controllers take turns under load. A restarted controller records after
2 s. The interval is 55 s instead of 60, so that a standby keeps the promised minute.

**Cost.** 9% more writes to etcd under load. `is_up` alone still justifies no takeover, because controllers can disagree on it.

**Tests.** `DiskFaultTest.StandbyRecordsCommitsOnlyWhileActiveControllerIsDown`, `DiskFaultTest.RestartsOfControllerDoNotPostponeCommitRecord`.
