# Finding the ranges of a tree took quadratic time

Found by a model that tested the core.

**Symptom.** `subtree move` of a tree with 100,000 renamed directories took 217 s, once with false failovers. After the ranges of a move were [queued on the shards](../docs/architecture.md#moving-a-range), it took 106 s
without a failover, nearly all of it in the command's own process and before the first handoff.

**Cause.** Each round of `scan_records` fetched the ownership and divided all unread queries among the shards, but read only 128 pages of each.

**Fix.** A round reads as many pages as it has queries. Each page still confirms its ownership, so an older sample costs no correctness.
The move then took 26 and 47 s on a loaded machine, and the command 4 s of CPU time instead of over 30 s.

**Failovers.** In two of three runs, at a load average of about 80 on 32 cores, a shard stopped answering during or just after the handoffs; one had a dozen changes of primary. A profile of the importer in the third showed no dominant cost. What caused the first failover was not traced.
Each further one had a cause: a new primary rewrote all its rows in one turn, about 0.3 s of CPU time for 100,000. It now [stores one](failover-in-a-burst.md#one-row-instead-of-100000).

**Tests.** `RecordScannerTest.SamplesOwnershipOnceForManySmallRanges`. `ManyRowsTest.FirstTurnOfANewPrimaryIsBounded`.
