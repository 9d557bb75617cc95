# `status` was `healthy` while no server reached a controller

Found by a model that tested the control plane.

**Symptom.** A partition between all servers and all controllers made failovers impossible, and caused no finding.

**Cause.** A broken link was reported only by a server that relays for it. The controller knew that it heard nobody, but used that only for a gauge.

**Fix.** It is the controller's problem in `status` and `/health`, so such a controller no longer counts as working.

**Tests.** `RedundancyStatusTest.ReportsControllerThatHearsNoServer`, `HttpEndpointsTest.ControllerNamesEveryShardAndReportsThatItHearsNoServer`.
