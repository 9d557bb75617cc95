# A second restore of a backup reused inode numbers

Found by a model that tested the operator's tools.

**Symptom.** One backup was restored twice against the same data directory. New files of the second cluster had the contents of other users' files of the first.

**Cause.** Each restore started the counters at the backup's counter plus 2³⁵.

**Fix.** The shards derive the counter from the cluster's time, at 32,768 per second (`src/model/inode_number.h`). `fsck --settle` also raises the counters above all surplus objects, which needs no clock.
Without that documented step, numbers can still repeat under the conditions in [Backup](../docs/backup.md#inode-numbers). It costs an administration request, and inode numbers above 2⁵³, which take 9 bytes.

Rejected on paper: a faster clock overflows the 47 bits. The maximum of the clock and the old bound is the same for both restores if the backup is of a recently restored cluster. A random start
uses up the counter after some hundred restores. `O_EXCL` on the object fails when another mount creates it first. The restore itself does not know the data directory.

Without `fsck --settle`, no rule could exclude a reuse: the second restore knows only its backup and the time, and the first continuation may have used any counter.
Fixed in 0.4 by a [salt in the object's name](write-capabilities.md), with which a reused number gets no contents.

**Test.** `RecoveryInodeNumberTest`: `SecondRestoreOfOneBackupStartsAboveTheFirst`, `RestoresDifferIfTheBackupIsOfARecentlyRestoredCluster`, the three `NewFileHasItsOwnObject*` and `SettlementSkipsSurplusObjectsIfTheClockWentBack`.
