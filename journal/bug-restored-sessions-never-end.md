# Restored sessions did not end

Found by a model that tested the operator's tools.

**Symptom.** After the restore of a cluster with 256 mounts, their locks stayed and no object was reclaimed.

**Cause.** The restored headers had the old cluster's logical time, so only a renewal advanced their clocks, and the full partition 0 redirected every new mount.

**Fix.** A restore omits the sessions, because their mounts cannot reach the new cluster. Letting them expire would take one timeout per partition, which the reclaimer inspects one after the other. For clusters that release 0.2 restored, a header with a future time counts as stale.

**Test.** `RecoverySessionTest`: `RestoreEndsTheSessionsOfAllPartitions` and `SessionExpiresAlthoughItsHeaderHasAFutureLogicalTime`.
