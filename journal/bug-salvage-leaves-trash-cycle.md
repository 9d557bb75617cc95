# A salvage left several trash entries for one directory, and cycles

Found by a model that tested the operator's tools.

**Symptom.** After a salvage from an old disk, `trash list`, `restore` and `purge` did not end, or showed a directory twice. `fsck` was clean.

**Cause.** The old shard still had an entry that a restore had erased. The repair kept every entry whose inode was in the trash, and the commands followed entries without a bound.

**Fix.** The repair keeps only the latest entry of a directory, and `fsck` reports a second one. If the remaining entries form a cycle, no path leads to them, so the repair moves one of
its directories to `/lost+found`. The commands skip an entry of a directory below itself.

**Test.** `SalvagedTrashTest`: `KeepsOnlyTheLatestEntryOfADirectory` and `BreaksCycleOfRemovedDirectories`.
