# A repair before the upgrade of the servers left all shards frozen

Found by a model that tested the fixes of restore, salvage and the controllers.

**Symptom.** With new controllers and a server of 0.2, even a drained one, `fsck --repair` reported a takeover by another repair and did not thaw the shards.

**Cause.** Such a server omits `ShardEntry::repair_id` from the map that it publishes, and the command took 0 for the id of another repair.

**Fix.** A frozen entry without an id is no takeover. The controller also refuses a freeze or salvage while a server of 0.2 could become a primary,
because that would ignore the id and end locks before their leases. It recognizes one as a registered server without `has_used_directory`.
The cost is that servers must be upgraded before a repair. A server of 0.2 that starts during a repair is not detected.

**Tests.** `RepairUpgradeTest.FreezeRequiresUpgradeOfAllButDrainedServers`, `RepairFreezeEntryTest.FrozenEntryWithoutRepairIdIsNoTakeover`.

**Since 0.4.** `FreezeRequiresUpgradeOfAllButDrainedServers` and `FrozenEntryWithoutRepairIdIsNoTakeover` were removed in 1f48e1f4, when [the code for old programs was deleted](no-mixed-versions.md).
