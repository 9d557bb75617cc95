# What the fixes after 0.4 cost

Release 0.4 and a build with the fixes ran three times each, alternately, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs. Cells are the median and the range, in ms.

## Bursts, moves and failover

`scripts/bench.sh`, at 0272b704.

| Benchmark | Measure | 0.4 | With the fixes |
| --- | --- | --- | --- |
| `task-directories` | Onset p99.9 | 9.3 (6.9–10) | 7.9 (7.5–8.1) |
| | Longest write | 19 (14–28) | 24 (13–32) |
| `hard-links` | Onset p99.9 | 29 (26–29) | 30 (28–34) |
| | Longest write | 33 (31–36) | 37 (35–40) |
| `move-small` | Duration | 46 (41–47) | 49 (45–50) |
| | Longest write | 23 (23–27) | 29 (26–30) |
| `kill` | Longest write | 19 (18–21) | 15 (15–27) |

The servers' CPU time per operation is unchanged. The longest writes of `hard-links` and `move-small` are 4 to 6 ms higher, and `hard-links` has a fifth more forwards; neither was traced. The full load was not run.

## A mount

`tests/benchmarks/mount_benchmark.py`, at 6fc1a560, as root with a local data directory. Times are per file.

| Program | 0.4 | With the fixes |
| --- | --- | --- |
| `tar -x` | 3.4 (3.0–4.0) | 5.9 (5.8–6.2) |
| `tar -x` as a user | 2.2 (1.8–2.3) | 4.0 (3.6–4.1) |
| `cp -a` | 3.4 (2.9–3.7) | 5.7 (5.4–5.8) |
| `rsync -a` | 7.1 (6.5–8.2) | 10.0 (9.8–10.0) |
| `git clone` | 3.6 (3.1–3.6) | 4.4 (4.2–5.0) |
| `ls -lR` | 1.2 (1.1–1.4) | 1.2 (1.1–1.2) |
| Create of an empty file | 1.5 (1.5–1.5) | 1.5 (1.4–1.5) |
| `open` | 0.39 (0.37–0.43) | 0.46 (0.43–0.49) |

The probable cause of most of that is the [sync at each close](bug-syncfs-does-not-sync.md); the changes were not timed separately. `tar -x` as root and `rsync -a` also have [one more commit](bug-chmod-keeps-ctime.md) per file.

Not timed: the [request after each NFS write](bug-suspended-host-loses-writes.md), contended locks, and reads beside a writable mapping.
