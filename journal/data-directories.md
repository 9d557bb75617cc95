# Several data directories

## Problem

Each written file is one create on the storage. With one data directory, a burst of 50,000 creates/s that the cluster spreads over its servers still meets one NFS server.
A site must be able to add storage servers without stopping its mounts.

## Where the directories are recorded

| Option | Outcome |
| --- | --- |
| A repeated `--data-directory` of each mount | Adding one would change every host's fstab and need a remount. Rejected. |
| A list in the session table, as the design proposed | It needs the treatment that the first directory's id has: a copy in the cluster map, and rules for a salvage and a partial backup. Not built. |
| Symlinks in the first directory | Chosen. The cluster records the first id, and an added directory's id is that plus its index, so both are checked. The protocol, the backup and the servers are unchanged. |

The price is one path on all hosts, and that a mount needs the first directory to learn of the others.

An index is random, below 16,384. With consecutive ones, an older copy of the first directory would give a used index to the next addition. Since a directory's id contains its index, a repeated `add` restores a lost record.

## Where a file goes

The mount draws the directory with the salt, for the create or the first registration, so it costs no commit. The choice is uniform among the directories with 5% free space and 1% free inodes.
Weights by free space would send a whole burst to a new, empty server. A hash of the inode number would move existing files at each addition.

Each mount probes the directories every 8 renewal intervals, which is 30 s by default. One whose probe is running gets no new files, so a hung server is avoided from the next probe on.

A host that cannot open a directory fails its files with EIO. It never takes that for an absent object, which would settle the size 0 or erase an orphan without its contents.
Such a mount also lets another one reclaim, if any can.

## Not built

- **Removing or draining a directory.** A takeover's copy could move a file, but readers search for a successor only beside its predecessor.
- **Limits of workers per directory.** Calls on a hung storage server hold threads of the shared pool of 8,192. Reclamation, `df`, the start of a mount and further probes wait for it, as they do with one directory.
- No throughput was measured: the gain needs separate storage servers.
