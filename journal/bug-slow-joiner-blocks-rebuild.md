# One slow disk kept a shard at two replicas (open)

Found by a model that tested the core.

**Symptom.** Under a light load, a joining server with syncs of 80 ms never got its vote, and no other was tried.

**Cause.** A vote needed a lag below one heartbeat, as a handover does, and any sync counted as progress. The choice of the server ignored that it was marked as slow.

**Fix.** During a member change, a backup also counts as ready once its lag has stayed below a second for 3 s. Among servers with equal failure domains, a slow one is the last choice.

**Rejected.** Counting it as stalled: there may be no other server, and a slow third replica is better than none.

**What remains.** A joining server that stays over a second behind, as with syncs of 700 ms, still gets no vote under load. A wider bound needs a longer timeout for its marker too.

**Tests.** `SlowMemberChangeTest.OnlyCandidateJoinsUnderLoadDespiteItsSlowDisk`. The next one is expected to fail.
