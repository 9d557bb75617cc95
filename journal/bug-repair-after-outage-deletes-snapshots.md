# `fsck --repair` that started in an outage deleted all snapshots

Found by a model that tested the operator's commands.

**Symptom.** `canopy fsck --repair` started while two servers restarted. It waited, froze the undamaged cluster, deleted every snapshot and exited with 0.

**Cause.** The two checks before a repair treated a shard that is down like a frozen one, and skipped themselves. The controller only postponed the freeze, so the command went on once the
shard served. A failed `fsck` also counted as a reason to repair.

**Fix.** Only a frozen map or a finding of `fsck` starts a repair; during an outage the command fails at once. The repair itself reads the catalog after the freeze and before its first write.
If a snapshot exists and no shard is salvaged, it thaws the shards and fails.

**Rejected.** Repeating both checks once every shard serves: a scheduled snapshot can still fall between the check and the freeze.

**Cost.** One read per repair. The late refusal costs one freeze, which ends no session.

**Tests.** `DestructiveCommandTest.RepairThatStartsInAnOutageFreezesNothing`, `RepairKeepsSnapshotFromAfterItsFirstCheck`, `RepairKeepsSnapshotAfterInterruptedFreeze`, and the random recovery rounds.
