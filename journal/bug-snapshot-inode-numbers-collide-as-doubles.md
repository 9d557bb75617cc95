# Inode numbers of a snapshot collided as doubles (open)

Found by a model that followed other testers' leads.

**Symptom.** 90 hard-linked files on three shards had only 61 different numbers as doubles. Node.js's `tar` stored 29 of them as links to other files, and reported success.

**Cause.** A number in a snapshot has bit 63, so a double drops its lowest 11 bits. Those hold the shard, and the shards' counters are close to each other.

**Fix.** Bits 52 to 62 of the reported number also get those 11 bits. So live numbers below 2⁵² stay distinct as doubles, and their low 32 bits stay as distinct as in the live tree.
Live numbers and all handles are unchanged; the handle of a snapshot's inode keeps the former number.

| Option | Outcome |
| --- | --- |
| A bijection that mixes all bits | Rejected: it only makes collisions improbable, about 1% for 10 million files, and adds collisions of the low 32 bits to small trees. |
| Rotate the number by 11 bits | Rejected: the low 32 bits would repeat every 32 files of a shard. |
| Convert the number in the mount | Rejected: `jq` reads the output of `canopy fs find` as doubles too. |

**Snapshots of 0.4** keep their numbers, and so this bug; the catalog marks the later ones. The first fix renumbered all. That failed the tests of stored data, and a model that tested a rolling upgrade saw the numbers of open files change.
A snapshot that is taken while both releases run has either kind of number until the upgrade ends.

**Not changed.** Live numbers repeat their low 32 bits every 65,536 files of a shard, which `cpio -H newc` needs to differ, and can exceed 2⁵³ [after a restore](../docs/backup.md#inode-numbers).

**Test.** `MountSnapshotTest.InodeNumbersDifferAsDoublesAndInTheirLow32Bits`.
