# Removals were unreachable after a salvage lost their directory

Found by a model that tested the fixes of restore, salvage and the controllers.

**Symptom.** `trash list` and `trash restore` found none of 10 removals on an intact shard, and fsck was clean.

**Cause.** The repair recreated a directory only for live entries, and with a new inode number, which `TrashEntry::directory` did not match.

**Fix.** A salvage and a partial backup recreate a directory for its trash entries too, and the entries of a recreated directory get its number.
Entries of a purged or expired directory that are not yet collected look the same, so a salvage shows them in `/lost+found` too. A plain repair does not.

**Tests.** `RecoveryTreeTest.RemovalsOutlastTheLossOfTheirDirectory`.
