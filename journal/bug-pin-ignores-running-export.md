# A pin did not stop a running export

Found by a model that tested the core.

**Symptom.** After `subtree pin` had returned, the balancer moved three quarters of the subtree away.

**Cause.** Only new exports consulted the pins.

**Fix.** Setting a pin cancels the overlapping parts of the balancer's exports, in the same log entry.

**Test.** `RunningExportTest.PinStopsTheBalancersExport`.
