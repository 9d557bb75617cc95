# Write capabilities and the generations of an object

## Problem

In 0.3 every mount could change an object at once, and the mount repaired the consequences. Nineteen open bugs lost contents. In two of them a write
that had stalled past its lock landed after the next holder's, which no check in the mount can prevent: the storage cannot be fenced.
This entry covers the part below the kernel interface.

## Options

The first three come from a prototype with two mounts in one process, and no servers.

| Option | Outcome |
| --- | --- |
| Capabilities for readers too | A commit per open, and a dead reader delays writers. Notifying readers slowed appends 4.5 times. Rejected. |
| Immutable blocks | About 3,000 lines more, and garbage collection breaks restores. A durable new 4 KiB block took 1,181 µs, an overwrite 215 µs. Rejected. |
| Capabilities for writers, and a copy after an expiry | Chosen. A copy took 0.6 to 2.3 s per GiB. |
| Copy at the expiry, not at the next write | Every crash would copy each open file, and a paused mount would lose its dirty pages. Rejected. |
| The queue in the inode | One commit less per handover, but a waiter that has crashed gets the grant, and costs the session timeout and a copy. Rejected. |
| The queue in the owner's memory | Chosen. The notification overtakes the release's commit, so the two commits overlap. A crashed waiter costs 250 ms. |
| The server repeats recalls | It would keep state for a client. The waiting mount repeats them, and the session's shard only relays. |

A grant tells whether others wait, so a busy file needs no recall messages: the holder keeps it for 5 ms and releases it.

## Names

The first generation is `INODE.SALT`, and the later ones are `INODE.SALT.generations/N`. The plan was `INODE.SALT.GENERATION`, but a restore and a reader
must find the highest generation, and a directory of objects has up to 1,024 entries per shard. With a subdirectory, the search is one failed lookup.

A mount's create draws the salt at random. For a file that the library has created, the server derives it from the ctime before the first writer.
A random one broke `ObjectCheckTest.SettlesFileWhoseFirstWriteFollowedTheBackup`: the restored inode had no salt, and `fsck` could not tell its object from that of a lost
file with the same inode number. A salt in every inode would cost each plain create five bytes.

The inode counters still follow the clock after a restore, because handles outlive a salvage, and objects without a salt remain.

## Wrong guesses

- **A valid lease after the write proves that no copy has begun.** A suspended machine's clock stops, so its write went to the superseded object and returned. That would have been a new loss.
  Now the taker marks the object before it copies, and a writer on local storage checks the mark after each change. On a network file system that would double the requests,
  so the next settlement decides, and `fsync` or `close` fails if it finds another generation.
- **A reader can keep the old generation while the cluster refuses a newer one.** Spin found a restored takeover in which the refused generation had all later writes.
  A reader now takes the highest complete generation, and so does a copy.
- **The session's shard can keep the routes to mounts in memory.** After a move of the session table, recalls were lost until the next renewal, and a write waited 3 s. The routes are a record now.
- **Only the first waiter needs to recall.** If it crashed before it did, the second waited 1.5 s. The first four recall.
- **A superseded generation can be deleted at once.** A model that tested the mount ran a takeover during the `rsync` of a backup, which had listed only the old name and so copied no object of the file.
  A trash now keeps it for its period, measured from the ctime of the mark. A hard link from the old name to the new generation would cost no space, but an expired holder could open it.
- **A failed copy costs only time.** The reclaimer repeated one that did not fit in every scan, and writes to other files failed each time that it had filled the storage.
  A copy now starts only if `statvfs` reports enough space, and otherwise tries `FICLONE`. A backoff would only have made those failures rarer. `statvfs` does not show a user quota of the storage, so after EDQUOT the scan waits an hour.
  `quotactl` would not cover NFS. If a file has fewer blocks than its size and no reported hole, the copy reads it and skips the zeros.
- **A lost store is like an error of the storage.** That one fails every `fsync` and `close` until the last close, so a daemon that kept the file open made all other programs fail.
  The object is intact after a takeover, so each description now reports such a loss once, as on ext4.
- **`SEEK_DATA` finds all that a copy needs.** It omits what `fallocate` has reserved, so a later write there failed with ENOSPC. The copy now allocates the unwritten extents of `FIEMAP`.
  Without that call it allocates as many blocks in the first holes, which is exact if the reservation starts at offset 0. Allocating every hole would fill the storage for a sparse file.

## Checks

`spec/capability.pml` has no lease at all. `RandomCapabilityTest` runs the mount's own threads in simulated time.
64 simulated mounts that append without pause each made 54 to 60 appends in 4 s, and none waited over 420 ms.

Of 520 seeds, none lost a write. In one, a mount made no progress for 60 s: its trace shows renewals that lock the whole session partition and move between two shards,
as in a divided slot, and that take longer than the session timeout of 1 s. [That is fixed](bug-divided-session-partition-stalls-mount.md).

## Not built

- After a failover of a session's shard, a recall can be lost until that mount's next renewal, at most 4 s. Renewing at each change of the map would add a burst of up to 20,000 commits to every failover.
- The two rows of the known issues on set-ID bits. A `chmod` would have to recall all capabilities, and so wait for a crashed mount.
- `frozen_size` is always 0, and no mount reads it.

## Corner cases in 0.4

A holder keeps a capability for at least 5 ms.

| Event | Effect |
| --- | --- |
| The next write, lock or [seal](../docs/sealed-trees.md#seal) | **Takes the file over:** a mount copies the object to a new **generation**, which needs free space unless the storage shares blocks. A copy that exceeds the free space fails with ENOSPC before it starts. After one has exceeded a quota of the storage, a waiting seal repeats it only hourly, and a write or lock at once. It keeps holes, and the space that `fallocate` has reserved; on NFS and tmpfs, which do not report its offsets, in the first holes. `O_TRUNC` and a removal copy nothing. Readers follow, and the old generation is reclaimed, in a tree with a [trash](../docs/trash.md#memory-and-space) after its retention period. |
| A large append stalls between two of its parts | Other mounts wait up to 10 s, or 1 s while its mount waits for a capability. It then returns a short count if another mount has changed the size, as after a takeover. |
| The shard of a session fails over | A handover from that mount can take until its next renewal. |
