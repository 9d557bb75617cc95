# Evicting the quota scanner stopped all quotas

Found by a model that tested policies. After `client evict` of the busiest client in `top`, which was a server's quota scanner, no limit took effect or ended.

**Cause.** The monitor ignored ESHUTDOWN, and kept its client id.

**Fix.** The monitor throws on that error. Its thread logs it, and starts a new client a second later. `top` still shows the scanner without a name.

**Test.** `QuotaMonitorTest.ThrowsAfterEviction`.

**Since 0.4.** `ThrowsAfterEviction` was removed in daf7a265, when [counters](quotas.md) replaced the quota scanner.
