# A salvage reused the inode numbers of a lost repair

Found by a model that tested the operator's tools.

**Symptom.** After a salvage from disk copies that preceded an `fsck --repair`, a new file had a lost file's contents. In the simulator, a running client also waited 4 s for each request to a range that had moved.

**Cause.** The repair added constants to the surviving inode counters and generations, but the lost writes included the same additions.

**Fix.** The inode counters follow the clock [as in a restore](bug-second-restore-reuses-inode-numbers.md), and skip 2³² only after a salvage, so that repeated repairs do not run ahead of the clock. Generations start from the cluster map's version times 2²⁴.

**Test.** `RecoveryInodeNumberTest`: `SalvageStartsAboveLostRepairAndLostSalvage` and `SalvageSupersedesTheHintsOfALostRepair`.
