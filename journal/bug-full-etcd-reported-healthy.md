# `status` was healthy while etcd refused writes

Found by a model that tested the operator's tools.

**Symptom.** etcd had exceeded its space quota, so no failover was possible, but `status` said `healthy`.

**Cause.** A controller answered after a read, and remembered a failed write for only 2 s.

**Fix.** It also sends a transaction whose comparison cannot succeed, which such an etcd refuses. That costs etcd at most one log entry per controller in 2 s while someone asks for the status, and no revision.

**Tests.** `FaultReportTest.StatusIsNotHealthyWhileEtcdRefusesWrites`.
