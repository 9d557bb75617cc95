# Importing an existing tree

Eight `cp -a` through one mount reached 700 paths/s, at four mutations per path. The target for `canopy import` was twice the time of a parallel `find` that
stats every entry, contents aside. With a warm cache that `find` needs 4 µs of CPU time per entry, and one pipelined create takes about 3 µs of a shard's primary alone.

## How entries get in

| Option | Verdict |
| --- | --- |
| Ordinary requests, pipelined | A file with contents needs a create, a settlement and a setattr. Not built. |
| The restore path, which loads raw records | It needs a fenced, empty cluster, and takes no locks. A site moves in project by project. Not built. |
| **`ImportEntries`: up to 64 complete inodes of one directory in one transaction** | Chosen. It is an ordinary operation, so retries, moves, failovers and backups need nothing new. |

The client sorts names by hash, and the server executes the prefix that it owns, so a batch is never a distributed transaction. The prefix also ends at a second name in
one slot: a run does not see its own writes, and two such directories would get the same placement.

The call leaves the directory's times alone and inherits no ACL. So a directory is created with its final attributes, and there is no second pass that would wait for
its children and revoke its grants. Only an ordinary link or unlink is followed by a reset of the mtime. Xattrs use `setxattr`, which validates ACLs, at one request each.

## Resuming

There is no state file: the destination is the state. An existing name is compared and kept or replaced, and an object gets its name only after `fsync`, so one that exists
is complete. That is sound only if nobody else changes the destination, which is why it belongs to root with mode 0700 until the end. It also hides a file between its
creation and its ACL. The price is a second walk, with two reads per existing entry.

A repeated run may meet a file's links in another order, and create a second inode. The later names then refer to the wrong inode and are replaced.

## Adopting

A rename into the data directory would destroy the source step by step, and a resumed run could not tell what the tree had been. A hard link leaves the source complete.
But a file with another link, for example into a package cache or an earlier import, would share later writes with it. So a file is adopted only once all its links
have been found in the source.

## Measurements

`tests/benchmarks/import_benchmark.py` alternates `find` and an import into a new cluster of 8 servers, and checks each import with fsck. The source is on ext4, just
created, with 20 empty entries per directory unless stated. **Other jobs overloaded the 32 vCPUs in every run of the first two tables**, and the ratio rose with their load.
CPU times exclude the servers.

| Entries | Threads | Load average | `find`, s | Import, s | CPU s of `find`; of the import |
| --- | --- | --- | --- | --- | --- |
| 1 million | 8 | 43 | 0.55, 0.52 | 1.56, 1.44 | 3.8–4.1; 5.3–5.5 |
| 1 million | 16 | 84 | 0.68, 0.67, 0.62 | 3.22, 3.24, 3.33 | 4.4–4.5; 5.8–6.2 |
| 1 million, 1,000 per directory | 16 | 84–89 | 0.65, 0.66, 0.61 | 3.07, 3.08, 3.35 | 4.0–4.4; 5.0–5.6 |
| 10 million | 16 | 104–122 | 9.3, 5.5, 6.7 | 27, 31, 40 | 48–58; 65–79 |
| 100,000, files of 4 KiB copied | 16 | 89 | 0.47 | 13.6 | 0.7; 52 |

The target is missed: the ratio is 2.8 to 6. The command needs 1.2 to 1.7 times the CPU time of `find`, two thirds of it in the kernel, where it adds one `llistxattr`
per entry. The servers add 5 to 7 CPU seconds per million entries for three replicas, or 3 to 4 without the balancer, which moves records after their import.
The largest item of their profile is the first touch of memory, at 19%.

| Tried at one million entries, load average 45–60 | Seconds | Verdict |
| --- | --- | --- |
| 16 threads | 1.56, 1.23 | The default |
| `subtree spread` first | 1.37, 1.15 | Within the noise; not added |
| That, and 32 threads | 1.25, 1.62 | No gain |
| No balancer, so one shard takes everything | 1.41, 1.67 | 600,000 to 700,000 entries/s, against 322,000 pipelined creates/s on an idle machine |

On an idle machine, at b6967a7, one million entries with 16 threads took 1.29, 1.12 and 1.18 s, and `find` took 0.33, 0.30 and 0.30 s. The ratio is 3.9 (3.7–3.9), so **the
target is missed there too**, and the load was not the cause. The command took 6.5 to 6.9 CPU seconds, and `find` 4.2 to 4.6.

In the same runs, `tests/benchmarks/feature_benchmark.py` imported 1.6 million entries with two threads during the bursts of `task-directories` on 16 servers:

| | No import | Imports |
| --- | --- | --- |
| Onset p99.9, ms | 11.5, 7.6, 10.6 | 14.7, 20.1, 18.8 |
| Longest write, ms | 16.6, 28.3, 13.5 | 32.5, 40.5, 32.3 |
| Median write, ms | 2.77, 2.73, 2.73 | 2.94, 2.99, 3.02 |
| CPU µs per operation | 66.3, 63.7, 62.5 | 67.4, 65.9, 66.7 |

Relief stays 0, but one run exceeds the onset target of 20 ms.

Not measured: ten million entries on an idle machine, separate machines, a cold or remote source, and batches of one entry.

## Found by the tests

The first version left `content_version` at 0. The simulator tests and `fsck --data-directory` passed, but mounts read zeros, because they take version 0 to mean that
there is no object. Only the tests through a mount showed it.
