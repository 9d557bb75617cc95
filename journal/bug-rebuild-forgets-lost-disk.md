# `rebuild-map` forgot a lost disk once its server had started

Found by a model that tested the fixes of the recovery.

**Symptom.** Two members of a shard started with empty disks, and etcd then lost its data. The rebuild counted [former members](bug-rebuild-counts-former-member.md), and an acknowledged write was missing.

**Cause.** A directory counted as empty only until its server registered, and as damaged only in the process that found the damage. A replica that had received nothing left no record.

**Fix.** A member logs a catalog row for its empty replica, and so does a start that discards a damaged checkpoint. The rebuild counts each replica that is not intact as a lost disk of its shard.
A directory with `damaged-*` files and no replica stays damaged.

**Cost.** No disk distinguishes a joining replica from that of a member. One lost disk and a member change in progress therefore need `--accept-data-loss`, which still continues from the most recent log.

**Tests.** `DisasterRecoveryTest`: `RebuildCountsDiskAsLostUntilItHasCaughtUp` and `RebuildCountsDamagedDiskAsLost`.
