# The log for a missing member can fill the other servers' memory (open)

Found by a model that followed the leads of earlier tests.

**Symptom.** Three servers with four shards each and a limit of 600 MiB held 48 files. After one was killed, 460 MiB of xattr updates brought the other two to their limit. Creates then failed with ENOSPC, and removing files did not help.

**Cause.** Each replica retains 64 MiB of log for a missing member. `ReplicaContext::get_retained_log_bytes` stops raising that under memory pressure, but never lowers it, and the bound is per replica: 3 GiB with 16 shards per server.

**Proposed fix.** One budget per server, which falls to 0 before the limit. The returning member then needs a state transfer. A backup that only lags must keep its entries, or a full cluster would repeat such transfers.

**Test.** `MemoryLimitTest.ServersAtTheirLimitFreeTheLogOfAMissingMember`, which is expected to fail. It passes with a `retained_log_bytes` of 100,000.
