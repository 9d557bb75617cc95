# A restart of a backup during a member change stopped the shard

Found by a model that tested storage and replication.

**Symptom.** One member was lost, and the other backup restarted just as the joining server got its vote. The shard stayed down, although its primary
never failed.

**Cause.** The vote takes a new epoch, so the primary became a candidate and needed two eligible old members. The restarted backup could become
eligible only through a serving primary. The end of a repair raises the epoch in the same way.

**Fix.** A process that was the serving primary of exactly the previous epoch needs no promise: it has sealed all earlier epochs, and only it could
commit in that one. Commits still need both majorities. In `spec/failover.pml`, `NO_CONSECUTIVE_EPOCH` shows that the same rule loses a commit if an
epoch was skipped.

**Tests.** `ReplicaRecoveryTest.ServesIfBackupRestartsAsJoiningServerGetsItsVote`.
