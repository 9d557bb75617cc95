# A suspension ended while the shard's members still had old disks

Found by a model that tested the fixes of the recovery.

**Symptom.** After a start on old copies, the operator put back the current directories one server at a time. A suspended shard lost an acknowledged write, and `status` was `healthy`.

**Cause.** The first current disk ended the other shard's refusal, and with it the [suspension](bug-current-disks-refused-after-old-disks.md). The new epoch then superseded the current disks.

**Fix.** The suspension lasts while a majority of the members have not restarted since the other shard last refused all of its disks. The map's `changed_version` fields record that, so the format is unchanged.
A salvage still ends it. `status` and the manual say to stop all named servers first.

**Cost and limit.** If only one directory is put back, the suspended shards wait for a restart of their members, which `status` names. Any other change of a running server's entry, as after a partition, counts as a restart too.

**Tests.** `ColdStartTest.BarrierHoldsWhileDisksAreReplacedOneByOne` and `ColdStartTest.RestartOfMembersOpensBarrierOnceNoShardRefusesItsDisks`.
