# No tool noticed an unfinished restore

Found by a model that tested the operator's tools.

**Symptom.** After an interrupted restore, `status` was `healthy`, `backup create` saved a quarter of the paths, and `fsck --repair` linked
half-loaded directories into `/lost+found`. The resumed restore then left a corrupt tree.

**Cause.** Only client operations and the balancer checked the restore's phase.

**Fix.** Primaries report the restore to `status`. A shard refuses to read a snapshot that it cut while it was loading or erasing, which stops
backups and fsck. `fsck --repair` refuses before it freezes. Frozen shards cannot simply refuse too, because a salvage during a restore would then
block both the repair and the restore. So a repair that finds a partial namespace repairs only ownership and channels, thaws, and fails with the next step.

**Cost.** One status request per server before a repair.

**Tests.** `UnfinishedRestoreTest`.
