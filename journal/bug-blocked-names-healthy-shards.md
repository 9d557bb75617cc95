# `canopy blocked` names healthy shards, or none

Found by a model that watched the dashboard during faults.

**Symptom.** A `chmod` of a widely cached directory waited for one unavailable shard, but healthy shards were named too. Other waiting requests named none.

**Cause.** The report listed every sharer, although the responsive ones are revoked only after the unresponsive ones have answered. A wait for a gather had no key.

**Fix.** It lists only the unresponsive sharers if there are any, and for a gather the owners of the missing segments.

**Tests.** `FaultReportTest.BlockedRequestNamesOnlyUnreachableShard`, `OutageIsolationTest.WaitingListingsDoNotBlockOtherReadsOfTheirProcess`.
