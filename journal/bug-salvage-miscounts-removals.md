# After a salvage, a purge kept contents or erased those of another removal

A model that tested the operator's tools saw that `fsck` still counted files after a salvage, `rm -r` and a purge. Both effects were reproduced in the simulator.

**Symptom.** A salvage had undone a removal, and the file was removed again and purged: its contents stayed until the removal would have expired.
A salvage had brought back a trash entry: the purge of the file's other removals erased the inode, and that entry could no longer be restored.

**Cause.** A `Retention` counts the trash entries of its inode, which can be on other shards. The repair corrected link counts, but not that count.

**Fix.** The repair, and a backup with `--skip-shards`, recount the entries of each non-directory. A file with a name and no entry loses its `Retention`.
One with neither keeps it, so that a repair deletes no contents; `fsck` counts that inode until the removal expires.

**Tests.** `SalvagedRetentionTest`.

**Second fix.** A model that checked this fix found that the repair skipped a file without a `Retention`, as after the restore of its only entry.
It now creates one for a file with a name, and extends an existing one to the entry that expires last. `PurgeKeepsFileForItsOnlyRemovalWhoseRestoreWasLost` shows the first.
