# Below a trash, `snapshot delete` frees no copy of an overwritten file (open)

Found by a model that tested the features together.

**Symptom.** A file of 1 MiB was overwritten after each of 20 snapshots, which were all deleted. It occupied 21 MiB until the trash's period ended. Its inode gained a `FrozenObject` per snapshot, and lost none.

**Cause.** Each superseded generation stays for the trash's period, because a running copy of the data directory may have listed only that one. The inode forgot a generation only once all were deleted.

**Fix of the inode's growth.** The adoption of a generation drops the entries that no snapshot needs. It also sets `issued_generation`, which leads the reclaimer to the file without them.

**Open: the space.** A copy misses a generation that a snapshot has superseded just as it misses a takeover's, so deleting those early would lose files from a backup. None of these was built:

| Option | Why not |
| --- | --- |
| Delete them, and leave a hard link to the current generation | An expired writer that opens the old name would write to the current object. |
| Keep them only if a backup was created within the period | It frees nothing at a site with regular backups. |
| Keep only the generation that each recent backup names | It would work. But every backup must then be recorded in the cluster, also one with `--skip-shards` or by 0.4, and a missed one silently loses objects. |

**Tests.** `SnapshotTrashTest.InodeForgetsTheDeletedSnapshots`. `ReclaimerDeletesTheObjectsOfTheDeletedSnapshots` expects the failure.
