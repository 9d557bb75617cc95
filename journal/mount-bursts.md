# Bursts of small files through 256 mounts

## Problem

Every burst had come from the library. The target for system calls: 50,000 creates/s of small files on at least 256 mounts, no call above 300 ms, and relief within 1 s.

## Result

**The target is missed.** The best run had 12 of 300,000 creates above 300 ms, and the others had writes of 1.4 to 3.9 s. No run through mounts had relief: the median write of a burst stayed
at 26 ms or more, against 10 to 13 between bursts. Every result and final tree was right.

One run each, on 24 servers and 64 client machines of 4 vCPUs, at 223b6a3 with one later fix. 20,000 clients, 2,000 background operations/s, and two bursts of 3 s. Each create writes 300 bytes
to a data directory that is local to its machine, with `--passthrough off`. Times are open loop, in ms, of the first and the second burst.

| Workload | Mounts, polling | Onset p99.9 | Median write | Longest write | Over 300 | Client CPU per operation, µs |
| --- | --- | --- | --- | --- | --- | --- |
| `creates` in 1,000 directories | The library | 107, 85 | 5.8, 5.2 | 123, 99 | 0 | 684 |
| | 256, off | 1,147, 250 | 51, 28 | 1,443, 362 | 38,808 | 2,817 |
| | 256, on | 262, 241 | 36, 26 | 363, 333 | 12 | 3,111 |
| | 1,024, off | 1,704, 261 | 118, 34 | 2,257, 394 | 45,380 | 3,177 |
| `task-directories` | 256, off | 2,294, 1,606 | 220, 77 | 2,811, 2,144 | 139,507 | 2,100 |
| | 1,024, off | 2,474, 1,769 | 424, 119 | 3,666, 2,950 | 173,988 | 2,419 |
| The same below 256 parents | 256, off | 1,491, 1,122 | 59, 46 | 3,414, 2,666 | 17,159 | 2,279 |
| `flat-empty` | 1,024, off | 3,080, 1,974 | 807, 309 | 3,857, 2,913 | 241,941 | 2,837 |

- The two slow first bursts of `creates` coincide with a false failover. The second bursts are alike in all three designs, so the series shows no gain from polling.
- The median client machine was 64 to 72% idle over a run, of which the bursts are under half. Below 256 parents, four machines had 63% of the slow writes, and the median machine's longest write was 658 ms.
  In the other runs above 1 s, all machines were slow together.
- A create is three requests and two commits, against one of each through the library.

## The directory lock

The kernel holds a directory's lock from a change's lookup until its reply, so one mount makes one commit at a time there. With 78 clients per mount, `task-directories` starts with 78 `mkdir` calls
in one parent, and `flat-empty` needs 195 creates/s from each mount. No FUSE option lifts that lock. Returning before the commit would lose acknowledged names.

**Wrong guess:** that this lock is the limit, and that four times the mounts would come close to the target. They were slower in both pairs. On one host they do help, by a factor of three to six (below).
Spreading the tasks over 256 parents removed 88% of the slow writes, which points to the shards that own the shared directory. Calls on mounts are not traced, so that is not established.
No series ran a trivial FUSE file system; the library's row is the only floor here.

## One host

`mount_burst_benchmark.py` runs 1/64 of that load on four cores of an idle 32-core virtual machine, with three local servers. The median and range of three runs of 201dee3.
CPU time is that of the mounts and the replayer, including their start, per create. Four cores offer 5.1 ms.

| Workload | Mounts, polling | Longest write, ms | CPU, ms |
| --- | --- | --- | --- |
| `creates` | 4, on | 67 (67 to 77) | 3.4 (3.3 to 3.6) |
| | 4, off | 63 (52 to 66) | 2.6 (2.1 to 2.7) |
| | 16, off | 22 (16 to 25) | 2.8 (2.1 to 2.8) |
| `task-directories` | 4, on | 55 (43 to 64) | 3.8 (3.3 to 3.9) |
| | 4, off | 60 (42 to 72) | 2.8 (2.4 to 3.0) |
| | 16, off | 11 (9 to 12) | 2.9 (2.5 to 3.2) |
| `flat-empty` | 4, on | 57 (52 to 78) | 2.8 (2.5 to 2.9) |
| | 4, off | 69 (67 to 75) | 2.2 (1.8 to 2.4) |
| | 16, off | 14 (14 to 16) | 2.4 (1.9 to 2.7) |

A create at depth 5 is 16 FUSE requests. In a profile on a loaded machine, about 30% of the mounts' time was context switches and wakeups, 14% the inspection of callers through `/proc`, and 11% the creation of objects on ext4.
Since then, one `openat2` resolves the mount point, and a thread that will not poll saves two `epoll_ctl` calls. Neither gain was measured by itself.

Not tried: FUSE over io_uring, which these kernels had disabled.
