# A rebuilt map dropped the freeze of a repair

Found by a model that tested the operator's tools.

**Symptom.** A salvage was interrupted, etcd lost its data, and after `rebuild-map` the unrepaired shards served. A new file had a lost file's contents.

**Cause.** Only the cluster map recorded the freeze.

**Fix.** A frozen shard logs a record, which the repair erases with its last request. A primary that finds it serves nothing and reports it, and a
controller freezes all shards again. The rebuild itself cannot decide this, because the record may lie in the part of a log that is not known to be
committed. The next repair assumes a salvage. A shard without the record may serve until that freeze: the repair has not begun, or is complete.

**Cost.** Two more log entries per shard and repair.

**Tests.** `RepairFreezeTest.FreezeOfSalvageOutlastsRebuild`, `RepairFreezeTest.FreezeOfInterruptedRepairOutlastsRebuild`.
