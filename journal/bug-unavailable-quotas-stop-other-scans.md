# 256 unavailable quota roots stopped all other quotas

Found by a model that tested the operator's tools. With 300 quota roots on an unavailable shard, another tree reached 745 files under a limit of 10.

**Cause.** Scans that waited for a response occupied all 256 slots of the monitor until their timeout.

**Fix.** A root without a response for 250 ms gives up its slot until one arrives. It still counts when the budget of outstanding requests is divided, so a slow cluster
gets at most one more request per quota.

**Test.** `QuotaMonitorTest.UnavailableRootsDoNotStopOtherScans`.

**Since 0.4.** `UnavailableRootsDoNotStopOtherScans` was removed in daf7a265, when [counters](quotas.md) replaced the quota scanner.
