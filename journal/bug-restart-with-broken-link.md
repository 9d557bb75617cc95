# A shard stayed down after a restart while one link was broken

Found by a model that tested storage and replication, and by one that checked histories.

**Symptom.** With one broken link between two members, a shard stayed down after a restart of all servers, or of its primary if the link joined the
backups.

**Cause.** The candidate needed the promise of the member that it could not reach. No failover followed, because restarted replicas cannot accuse.

**Fix.** While a link has a relay, a copy of each `FenceRequest` and `FenceReply` goes through it, as the optional message `kRelayedFence`. It has no log
excerpt, so a member with a more recent log becomes the successor. The quorums and the check of the sender's incarnation are unchanged. Rotating
candidates would not do, because `successor` returns the epoch to the server that cannot seal.

**Tests.** `BrokenLinkRestartTest`, `ReplicaRecoveryTest.ServesAfterPrimaryRestartsWithBrokenLinkBetweenBackups`.
