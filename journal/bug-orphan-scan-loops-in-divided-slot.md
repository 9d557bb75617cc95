# The scan for orphans looped in a divided slot

Found by the random simulation with `--features`, in one of about 1,300 seeds. Release 0.3 has the same code.

**Symptom.** No mount deleted the object of a purged file. The reclaimer fetched 170 pages per second from one shard, and never finished a scan.

**Cause.** A handoff had divided a slot before an entry. That boundary is no record key, so `make_orphan_cursor` rounded it to the start of its slot, which lies in the previous range.
The scan of the entries already had a special case for it.

**Fix.** That case moved into `make_orphan_cursor`, which all cursors pass.

**Test.** `SimulatedMountTest.ScanForOrphansPassesABoundaryInsideASlot`.
