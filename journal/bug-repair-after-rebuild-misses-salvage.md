# A repair that started just after `rebuild-map` missed the salvage

Found by a model that read the recovery code.

**Symptom.** A salvage was interrupted, and the map was rebuilt. A repair that started at once did not wait for the leases of lost sessions.

**Cause.** A controller restores the freeze and `salvaged_epoch` when a primary reports an unfinished repair. A request to freeze that came in the same turn went first.

**Fix.** That request is repeated until the freeze is restored.

**Tests.** `RepairFreezeTest.RepairThatStartsDuringRebuildAssumesSalvage`.
