# An interrupted salvage lost the trash of a recreated directory

Found by a model that tested the operator's commands.

**Symptom.** A salvage was killed between its writes to two shards. After `fsck --repair`, `trash list` showed none of 20 removals on an undamaged shard.

**Cause.** Trash entries get a recreated directory's number only in the run that creates it. Likewise, a directory got its retention period only in the run that linked it into `lost+found`.

**Fix.** The repair stores trash entries first, then inodes, then names, and waits for all shards in between.

**Rejected.** Giving each entry with an unknown directory to the one at its placement: entries outlast a purged directory, and a later one of that name may be another user's.

**Cost.** Two more round trips per shard.

**Test.** `InterruptedRepairTest.KeepsTrashOfRecreatedDirectoryAndReportsIt`.
