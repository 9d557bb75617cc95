# `status` said `healthy` and `drained` while the drain could not finish

Found by a model that followed other testers' leads.

**Symptom.** No server had room for the replicas of a drained one. `status` listed it as `drained`, after which the manual lets the machine go.

**Cause.** The state was the requested mode.

**Fix.** A server is `draining`, also in the JSON, until no shard needs it. A finding and `server drain` name the shards without a replacement, and the likely cause. `key issue` and `key revoke` treat such a server as an active one.

**Test.** `RedundancyStatusTest.ReportsDrainThatCannotFinish`.
