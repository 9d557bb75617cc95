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

An import with errors stays unfinished, so that a second run can add what failed. `--ignore-errors` gives that up.

A repeated run may meet a file's links in another order, and create a second inode. The later names then refer to the wrong inode and are replaced.

## Adopting

A rename into the data directory would destroy the source step by step, and a resumed run could not tell what the tree had been. A hard link leaves the source complete.
But a file with another link, for example into a package cache or an earlier import, would share later writes with it. So a file is adopted only once all its links
have been found in the source.

## Measurements of the first version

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

The target was missed: the ratio was 2.8 to 6. The command needs 1.2 to 1.7 times the CPU time of `find`, two thirds of it in the kernel, where it adds one `llistxattr`
per entry. The servers add 5 to 7 CPU seconds per million entries for three replicas, or 3 to 4 without the balancer, which moves records after their import.
The largest item of their profile is the first touch of memory, at 19%.

| Tried at one million entries, load average 45–60 | Seconds | Verdict |
| --- | --- | --- |
| 16 threads | 1.56, 1.23 | The default |
| `subtree spread` first | 1.37, 1.15 | Within the noise; but see below |
| That, and 32 threads | 1.25, 1.62 | No gain |
| No balancer, so one shard takes everything | 1.41, 1.67 | 600,000 to 700,000 entries/s, against 322,000 pipelined creates/s on an idle machine |

On an idle machine, at b6967a7, one million entries with 16 threads took 1.29, 1.12 and 1.18 s, and `find` took 0.33, 0.30 and 0.30 s. The ratio is 3.9 (3.7–3.9), so **the
target was missed there too**, and the load was not the cause. The command took 6.5 to 6.9 CPU seconds, and `find` 4.2 to 4.6.

In the same runs, `tests/benchmarks/feature_benchmark.py` imported 1.6 million entries with two threads during the bursts of `task-directories` on 16 servers:

| | No import | Imports |
| --- | --- | --- |
| Onset p99.9, ms | 11.5, 7.6, 10.6 | 14.7, 20.1, 18.8 |
| Longest write, ms | 16.6, 28.3, 13.5 | 32.5, 40.5, 32.3 |
| Median write, ms | 2.77, 2.73, 2.73 | 2.94, 2.99, 3.02 |
| CPU µs per operation | 66.3, 63.7, 62.5 | 67.4, 65.9, 66.7 |

Relief stays 0, but one run exceeds the onset target of 20 ms.

## Where the time went

All further figures are from idle machines with 32 vCPUs, with 16 threads. The command's 6.6 CPU seconds per million entries allow 0.41 s, and an import of one entry takes
0.04 s. So the limit is 0.45 s, or 1.5 times `find`. Timers around each wait, and a profile of the context switches, showed four causes for the rest.

1. **All threads wrote to one shard.** They shared one stack of directories, and so worked in adjacent ones, which are adjacent keys. The balancer could move only what they had
   finished. At ten million entries a thread waited for responses for 6.1 to 7.9 s, even with four rounds in flight. Now each thread has its own stack, and steals the older half of the
   largest one when it is empty. That wait fell to 0.8 to 1.1 s.
2. **A thread either read or waited.** It read 4,096 names and then waited for them, for 0.39 to 0.47 s in all at one million entries. Now it has up to four rounds of 1,024 names in
   flight, so about as many requests as before.
3. **The threads blocked each other in the allocator,** which is configured for a server: one arena, and one `mmap` per extent. A `std::deque` of items allocated a node for every two.
   Now a round reserves one vector, and the command uses the servers' prefaulted heap. Page faults fell from 13,600 to 1,500 per million entries.
4. **The destination starts on one shard.** This remains.

The first two changes, alone and together, in seconds. The tree of ten million entries was cached during these runs, and `find` then took 0.46 s for one million instead of 0.30 s
(0.34 s before the first figure). So the first column is comparable only within this table.

| Stacks | Rounds in flight × names | Other | 1 million | 10 million |
| --- | --- | --- | --- | --- |
| Shared | 1 × 4,096 | The first version, cb477d7 | 1.20, 1.29, 1.29 | 14.1, 14.1, 13.3 |
| Shared | 1 × 4,096 | Spread first | 1.15, 1.24, 1.23 | |
| Shared | 1 × 4,096 | 64 threads | 1.89, 2.13, 1.85 | |
| Shared | 4 × 1,024 | | 1.07, 1.34, 1.49 | 12.2, 11.5, 13.5 |
| Per thread | 1 × 4,096 | | 1.19, 1.25, 1.31 | |
| Per thread | 1 × 4,096 | 64 threads | 1.83, 1.88, 1.95 | |
| **Per thread** | **4 × 1,024** | Chosen | 0.92, 1.02, 1.14 | 6.1, 6.4, 6.5 |
| Per thread | 8 × 1,024 | | 1.11, 0.99, 0.98 | |
| Per thread | 16 × 1,024 | | 0.98, 1.41, 1.11 | 6.4, 6.5, 5.8 |
| Per thread | 4 × 4,096 | | 1.24, 1.04, 1.30 | |
| Per thread | 16 × 1,024 | Balancer paused, so one shard | 1.44, 1.55, 1.96 | |
| Per thread | 16 × 1,024 | Spread first | 0.93, 1.02, 0.90 | 5.8, 6.2, 5.9 |
| Per thread | 4 × 1,024 | Spread first | 0.87, 0.90, 0.92 | |
| Per thread | 4 × 1,024 | Spread first, then balancer paused | 0.84, 0.81, 0.86 | |

The allocator's changes, at one million entries with no larger tree cached. Medians and ranges of nine runs; `find` took 0.30 s and 4.2 CPU seconds.

| Version | Seconds | CPU seconds |
| --- | --- | --- |
| The first version | 1.12 (1.05–1.14) | 6.4–6.8 |
| Stacks per thread, and 4 × 1,024 | 0.84 (0.80–0.94) | 6.7–7.0 |
| That, and only the vector | 0.76 (0.72–0.86) | 6.1–6.5 |
| That, and only the prefaulted heap | 0.74 (0.68–0.86) | 6.5–6.7 |
| **That, and both: the final version** | 0.75 (0.66–0.96) | 5.8–6.3 |
| The final version, spread first (not timed) | 0.54 (0.51–0.57) | 6.0–6.3 |

Either change gives the whole gain in elapsed time. Both stay, because together they take the least CPU time.

| Source | First version, s | Final version, s |
| --- | --- | --- |
| 10 million entries | 12.50, 14.49, 12.68 | 7.02, 5.44, 5.98 |
| Its ratio to the preceding `find` | 4.2, 3.9, 3.7 | 1.94, 1.62, 1.81 |
| 200,000 entries: a tree and its `cp -al` | 1.36, 1.37, 1.29 | 1.12, 1.31, 0.96 |
| 100,000 entries, files of 4 KiB copied | 5.13, 5.84, 6.04 | 5.14, 4.69, 5.18 |

**The target is met at ten million entries, and missed at one million,** with a ratio of 2.5. At ten million the bottleneck is the command's CPU time: 78 s on 16 threads are 4.9 of
the 6.0 s. `fstatat` takes 36% of it, `llistxattr`, which `find` does not call, 18%, and `getdents64` 10%. At one million it is the start on one shard, which costs 0.2 s.

The command does not spread its destination by itself. It does not know the source's size when it starts, so every small import would leave a divided directory, whose `stat` and listing
need several shards. docs/import.md gives the commands instead. A spread after the first few thousand entries was not tried.

Wrong guesses:

- *More threads hide the waits.* 64 threads took 1.5 times as long as 16.
- *A deeper pipeline is the fix.* Alone it gains nothing at one million entries, and nor do the stacks alone. More than four rounds gain nothing measurable.
- *A spread does not help.* That held only while all threads worked in one piece of it.
- *Threads wait for a parent directory's commit.* They wait for a task for about 20 ms in the whole import.

`ImportEntries` is unchanged. Not measured: separate machines, a cold or remote source, and batches of one entry.

The faster command does not lengthen a burst's tail further. Three alternating runs of `feature_benchmark.py`:

| | No import | First version | Final version |
| --- | --- | --- | --- |
| Onset p99.9, ms | 6.4, 7.7, 6.9 | 12.5, 17.0, 17.0 | 16.6, 15.4, 14.3 |
| Longest write, ms | 12.9, 14.5, 15.2 | 25.2, 42.1, 28.6 | 24.3, 38.4, 33.2 |
| Median write, ms | 2.72, 2.67, 2.65 | 2.86, 2.90, 2.81 | 3.04, 2.96, 3.06 |
| Million entries imported | 0 | 1.7, 1.7, 1.8 | 2.5, 2.5, 2.4 |

## Found by the tests

The first version left `content_version` at 0. The simulator tests and `fsck --data-directory` passed, but mounts read zeros, because they take version 0 to mean that
there is no object. Only the tests through a mount showed it.
