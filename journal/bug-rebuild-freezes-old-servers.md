# `rebuild-map` refused drained servers of 0.2, and its advice froze the cluster

Found by a model that tested the fixes of the recovery. No release had it.

**Symptom.** With two running, drained servers of 0.2, the command called their directories empty. `--accept-data-loss` then wrote a frozen map, which no repair could thaw before the upgrade.

**Cause.** Release 0.2 never reports a used directory, and the rebuild lacked the salvage's check of the servers' release.

**Fix.** `ServerReport` has the new field `has_empty_directory`, so a report with neither flag is from 0.2. Such a server without replicas counts like an absent one: each shard needs two intact replicas
of its last epoch. The rebuild refuses to write a frozen map while any server runs 0.2.

**Tests.** `RepairUpgradeTest.RebuildBesideOldServersAcceptsDrainedOnesAndFreezesNothing`.

**Since 0.4.** `RebuildBesideOldServersAcceptsDrainedOnesAndFreezesNothing` was removed in 1f48e1f4, when [the code for old programs was deleted](no-mixed-versions.md).
