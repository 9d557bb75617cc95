# A second restore of a backup reused inode numbers (open)

Found by a model that tested the operator's tools.

**Symptom.** One backup was restored twice against the same data directory. New files of the second cluster had the contents of other users' files of the first.

**Cause.** Each restore started the counters at the backup's counter plus 2³⁵.

**Fix.** The shards derive the counter from the cluster's time, at 32,768 per second (`src/model/inode_number.h`). `fsck --settle` also raises the counters above all surplus objects, which needs no clock.
Without that documented step, numbers can still repeat under the conditions in [Backup](../docs/backup.md#inode-numbers). It costs an administration request, and inode numbers above 2⁵³, which take 9 bytes.

Rejected on paper: a faster clock overflows the 47 bits. The maximum of the clock and the old bound is the same for both restores if the backup is of a recently restored cluster. A random start
uses up the counter after some hundred restores. `O_EXCL` on the object fails when another mount creates it first. The restore itself does not know the data directory.

**Still open** without `fsck --settle`. Two restores of one backup at the same clock reading have the same inputs, so no rule can give the second a higher counter. Only the data directory has the
evidence, and a mount cannot use it: a library may create files before the first mount, and a client key cannot raise the counters. `SecondRestoreStartsAboveTheFirstIfTheClockWentBack` is expected to fail.

The two other cases have the same proof. The second restore knows only its backup and the time, while the first continuation may have allocated any number of inodes, or have started from a newer backup with any higher counter.
So no function of those two inputs exceeds it. `SecondRestoreStartsAboveAFirstThatOutranTheClock` and `RestoreOfOlderBackupStartsAboveThatOfNewerOne` are expected to fail.

A random input, such as the new cluster's id, does not help either. Whichever counter the second restore draws, some first continuation has used it, and leaves the same backup and time. A random offset would
only make these three cases less likely, and would add a chance of a collision to the ordinary case, in which the clock now excludes it.

**Test.** `RecoveryInodeNumberTest`: `SecondRestoreOfOneBackupStartsAboveTheFirst`, `RestoresDifferIfTheBackupIsOfARecentlyRestoredCluster` and `SettlementSkipsSurplusObjectsIfTheClockWentBack`.
