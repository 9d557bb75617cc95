# A short outage suspended a small tree's quota for a minute

Found by a model that tested the operator's tools.

**Symptom.** After an outage of 16 s of one shard, a limit of 10 files admitted 4,848 files in 57 s.

**Cause.** The pause after a scan was four times its duration, including its wait for that shard.

**Fix.** Waits of at least 250 ms without any response do not count.

**Test.** `QuotaMonitorTest.OutageDoesNotLengthenThePause`.

**Since 0.4.** `OutageDoesNotLengthenThePause` was removed in daf7a265, when [counters](quotas.md) replaced the quota scanner.
