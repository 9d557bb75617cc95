# Undelete: leave the records where they are

Release 0.4 keeps the location of the entries, the clock and the fair shares, and [replaces the rest](trash-links.md).

## Problem

In a trial as a new site, the contents of a file were gone about 20 s after its unlink, so not even a backup could bring it back. A trash must not slow a
burst, must survive moves and failovers, and must not let a job that churns fill the servers' memory.

## Where a removed file goes

Only the last option was built, so the others have no measurements.

| Option | Why not, or why |
| --- | --- |
| Rename it into a `.trash` directory | Every unlink becomes a transaction with the owner of that directory, and a tree must be rebuilt from paths. `rmdir`, quotas and listings would all see it. |
| Only delay the deletion of objects | Enough for backups, but a user would need a restore of the whole cluster to get one file. |
| A log of removals per shard | It would not follow a move, and backup, fsck and salvage would each need a new table. |
| **An entry in the name's slot, and a retention in the inode** | The unlink of an inline file stays on one shard. Both are records of the inode table, so moves, failovers and backups need no code. |

The price is that no index leads to the trash: `list` visits each directory below its path. The entry and the inode of a hard link can be on different shards,
so each expires by itself, and a restore checks the inode. The unlink of such a name takes one more hop, because the key of its entry is read after the inode.

## How a removal learns the policy

A request by handle resolves no ancestors. Quotas [walk up](quotas.md) while a flag is set, and a scan repairs the flags below a renamed directory. A trash has
no such scan, and a late repair would lose files. So each directory holds a copy of the policy, and a rename that would have to change a subtree fails with EXDEV.
`enable` sets a directory before it lists it, after which no directory with another policy can enter it.

## Bounded memory

The sweep of forwarding records already visits the inode table. Each pass samples the trash, and the next one evicts the excess; removals pay for further slices,
so the sweep outruns any job. Evicting the oldest removals of the whole shard would let one job erase everybody's trash in seconds, so the limit is shared
max-min among the pairs of a tree and a user. Refusing the unlink instead would leave a full cluster no way to free memory. No state of this is stored.

## Found in review and by the tests

- The kernel marks a directory's inode as dead at `rmdir`. The mount would have given that node to the restored directory while a descriptor kept it, so it now supersedes the node.
- The quota monitor unregisters a removed quota root. A restore now registers it again, and the monitor's request fails if it arrives after the restore.
- Expiry first used the hybrid clock, which an idle shard had to advance and log for it. It uses the median wall clock.
- Writing the entry after the emptiness check of `rmdir` looked cleaner, and never ended for a directory that spans shards: no read may follow a probe.
- A sweep during the restore of a backup was a suspect. It erases only what has expired or exceeds the limit, and the restore compares no counts.

## Measurements

Three servers without the balancer, on a machine with a load average of 60, so the times are rough. The tree has 400,100 entries, 20,100 of them directories.

| Step | Seconds | Heap of a backup afterwards, MB |
| --- | --- | --- |
| Empty; imported | | 8; 53 |
| `fs rm -r` | 8.1 | 117 |
| `trash list` | 2.4 | |
| `trash restore` | 9.6 | 110 |
| `fs rm -r`, then `trash purge` | 9.3 for the purge | 17 |

A restored file stays a separate inode, so it needs about twice the memory of an inline one.

With `trash_limit_mib = 8`, four rounds of importing and removing that tree left 92,638, 99,835, 97,084 and 99,509 records, and evicted 1.55 million names.
The primary's heap rose over six such rounds from 76 to 121 MB, which looked like a leak. With the trash disabled it rose from 70 to 123 MB.

### Bursts

`tests/benchmarks/feature_benchmark.py` at b6967a7, with 16 servers on an idle machine and three alternating runs:

| Workload | Trash | Onset p99.9, ms | Longest write, ms | Median write, ms | CPU µs per operation |
| --- | --- | --- | --- | --- | --- |
| `task-directories` | No | 11.5, 7.6, 10.6 | 16.6, 28.3, 13.5 | 2.77, 2.73, 2.73 | 66.3, 63.7, 62.5 |
| | Yes | 7.3, 9.5, 7.3 | 14.6, 44.9, 27.7 | 2.77, 2.72, 2.73 | 64.3, 63.3, 62.7 |
| `purge` | No | 5.6, 6.7, 6.2 | 18.1, 27.6, 26.9 | 2.69, 2.67, 2.73 | 66.2, 64.0, 64.8 |
| | Yes | 17.3, 20.5, 7.9 | 40.6, 43.6, 33.3 | 2.77, 2.67, 2.85 | 69.1, 65.7, 69.2 |

**A trash does slow a burst of removals**, so that goal is missed: the onset is 2.8 times as long, and one run exceeds the target of 20 ms. Relief stays 0. The cause was not investigated.

### A tree without a trash

It reads and writes no further record, but a decoded inode has two more members. Under callgrind, `shard_benchmark` with 10,000 directories needs 0.1% more instructions
for `create` and 0.3% more for `stat` than the commit before, setup included; within `execute_operation`, 0.8% and 1.1%. The counts for `unlink` (+13%) and `rename` (−10%)
are inconclusive: the unchanged functions of the store moved by the same factors, so those runs did different amounts of work.
