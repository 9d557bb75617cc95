# Space that an unreachable shard has freed is refused with EDQUOT (open)

Found by a model that compared the manual with the promises.

**Symptom.** A tree is at its limit, and a shard cannot reach the ledger's shard. A removal there succeeds, and a create elsewhere still fails with EDQUOT.

**Cause.** A poll ends without a silent shard. The first guess, that its credit is withheld, was wrong: the ledger writes that off. Only its freed space is unknown.

**No fix keeps the other promises.** The ledger receives the same messages whether or not a cut-off shard has removed a file. So either each refusal waits for every shard, or each removal in a quota waits for the ledger.
The first makes any shard's outage block all calls at a limit, with their directories' kernel locks; `QuotaTest.UnreachableHolderDelaysAndRefusesNobody` requires that refusal within 200 ms.
The second blocks the removals that free space; `QuotaTest.UnreachableLedgerDelaysOnlyCallsBeyondTheCredit` requires one to succeed. Neither was built.

A renamed-in directory can likewise exceed a limit, because no record has its size before the recount. Refusing such a rename with EXDEV would turn an atomic `mv` into a copy.

**Test.** `UnreachableRemoverTest.FileThatIsRemovedDuringThePartitionIsUsable` expects the failure.
