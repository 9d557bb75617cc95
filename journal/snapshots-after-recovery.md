# No snapshot between a recovery and `fsck --settle`

## Problem

A restore or a salvage takes the inodes back, but not the data directory. Two bugs showed that a snapshot then has wrong bytes:
[an outdated generation](bug-snapshot-after-salvage-has-old-contents.md), and [a copy that a lost snapshot had left](bug-restored-snapshot-reads-old-copy.md).

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Put an identifier that cannot repeat into the names of copies | It cures the second bug only. The inode's generation and size are still those of the backup. |
| Let a snapshot follow a successor, as a live open does | A successor can also be later than the snapshot. The object's size at the instant is recorded nowhere, and an append or a write in place may follow. |
| Mark each recovered inode as having a crashed writer | The first read in a snapshot would copy each file, and a salvage would rewrite every inode. The generation would still be the old one. |
| **Refuse snapshots until `fsck --settle` has compared every inode with its object** | Servers never see the objects, so only that pass can make the inodes true. The manual already required it. |

## Design

The catalog holds an `UnsettledRecovery`, if the cluster has had a data directory. `create` then fails with the command to run, and the schedule records the same cause each minute.
`--settle` reads that record before it lists the objects. No snapshot exists then, so it can delete every copy that it lists. It ends the record by its id, so a run that began before another salvage ends nothing, and only if it has settled every file.
A first version ended it despite a sealed file that needed a settlement. A model that tested it showed that the advised run after `unseal` then corrected nothing.

The record also tells `--settle` that the inodes may be older than their objects. Only then does it take an object's [later mtime](bug-settle-keeps-mtime-of-overwritten-file.md), or attach [one with another salt](bug-restore-leaves-first-object-surplus.md).

**Cost.** No snapshot, also no scheduled one, until that command has ended. A cluster that 0.4 has restored has no such record.
