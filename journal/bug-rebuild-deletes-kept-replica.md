# `rebuild-map` made a former member delete its kept replica

Found by a model that tested the control plane.

**Symptom.** A drained server kept the only replica with writes that its shard had lost. After a `rebuild-map` it deleted that replica, and `status` became `healthy`.

**Cause.** The server derived the reason to keep it from the map at each start: a cold start before its last commit, and a recorded commit since. A rebuilt map records no commit yet.
Eight further cold starts had the same effect, because the map keeps only eight. A rebuild also counted a kept replica as intact.

**Fix.** The replica's catalog row has the mark, which only a salvage clears. A server that is no member needs no recorded commit to keep its replica, which covers a disk that first returns during the rebuild.
A rebuild does not count a marked replica, and continues from its history only with `--accept-data-loss`.

**Rejected.** Deriving the rebuilt map's commit from the servers' reports: the cold-start barrier relies on that value, and it does not cover the forgotten cold starts.

**Cost.** One catalog record when the mark changes. Release 0.4 ignores the field.

**Tests.** `ColdStartTest.KeepsDiskOfFormerMemberThatReturnsDuringRebuildOfTheMap`, `KeepsDiskOfFormerMemberAfterTheMapHasForgottenTheColdStart`, `RebuildCountsNoKeptReplicaAsIntact`, `RebuildReturnsToTheKeptDisksOnlyByASalvage`.
