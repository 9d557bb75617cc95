# `status` was healthy after an interrupted `server restart`

Found by a model that tested the operator's tools.

**Symptom.** The command was killed after its handover. The server stayed primary of no shard, and `status` said `healthy`.

**Cause.** The health check ignored the server's mode.

**Fix.** A server that is marked for a restart makes the cluster `degraded`, and `status` names `server undrain`.

**Tests.** `FaultReportTest.StatusIsNotHealthyAfterInterruptedRestart`.
