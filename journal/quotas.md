# Quotas: measure instead of count

## Problem

In a trial as a new site, one directory filled the data directory, and another project's write failed with ENOSPC. `du` through a mount took 8 s for 16,200
paths. A quota must not slow a burst, which is spread over many shards within milliseconds.

## Options

Only the last was built, so the others have no measurements.

| Option | Why not, or why |
| --- | --- |
| A counter in the quota root | Every create of a burst becomes a transaction on one record. |
| Counters or budgets per shard | The smallest overshoot. But a file has no parent, so each inode needs its quota's id; a rename across roots must then rewrite a tree or fail with EXDEV; and each commit, handoff, restore and salvage must keep the counters exact. |
| Sum the key range of the root | A renamed directory keeps its placement, so a tree is not one range. |
| Scan the tree repeatedly | No state can drift: the next scan corrects the effect of any rename, crash or restore. Nested quotas need no code. The overshoot and the idle work grow with the tree. |

The last cost matters at 2 billion files: at a million entries per second, one scanning thread would need half an hour for a pass over all of them.
Dividing the roots among the servers needs no new format, because reports are fenced by a version. Counters would be the step after that.

## Details

- A request by handle resolves no ancestors, so each directory has a flag that says whether to read its parent. The flag is only a hint: the walk follows the
  real parents, so an outdated flag never causes EDQUOT. `mkdir` and `rename` set it, and a scan corrects the directories below a renamed one.
- The usage is a separate record. A write of the root's inode revokes the grants of all shards of a burst, so that happens only when a limit is crossed.
- A listing from cookie 0 is atomic across shards and may pause writes for 240 ms. The first scan therefore began at cookie 1, which omits a name with the
  hash 0. It now uses `QueryKind::kPartialPage`.
- The scans run in a server, not in the controller. A server sees in its own memory whether the registry exists, so a cluster without quotas sends no request.

## Measurements

Four servers on a machine with 32 cores and a load average of 65 to 110, so these are rough. The tree has 1.1 million entries, 100,000 of them directories.

| Command | Seconds |
| --- | --- |
| `fs du` | 1.86, 1.42, 1.14 |
| `fs find`, alternating with it | 2.15, 1.97, 1.98 |
| `fs du` on a quota root | 0.03 |
| The first `quota set`; `quota remove` | 6.1; 6.6 |

That is 0.6 to 1.0 million entries per second, below the target of several million. A scan needs one request per directory, and these hold 11 entries each.

One burst of `task-directories` at 50,000 creates/s, alternately without and with a quota on `/`, in one growing cluster:

| | No quota | Quota |
| --- | --- | --- |
| CPU µs per operation | 24.1, 24.1, 28.9 | 23.3, 25.2, 23.7 |
| Median write, ms | 22, 24, 44 | 21, 26, 44 |
| Onset p99.9, ms | 84, 136, 150 | 182, 127, 395 |
| Longest write, ms | 457, 351, 655 | 241, 340, 590 |

The CPU time does not differ, but the onset looked worse with a quota. `tests/benchmarks/feature_benchmark.py` at b6967a7, with 16 servers on an idle machine and three alternating runs, did not confirm that:

| | No quota | Quota |
| --- | --- | --- |
| Onset p99.9, ms | 11.5, 7.6, 10.6 | 10.0, 7.4, 10.2 |
| Longest write, ms | 16.6, 28.3, 13.5 | 21.0, 15.2, 15.3 |
| Median write, ms | 2.77, 2.73, 2.73 | 2.75, 2.70, 2.75 |
| CPU µs per operation | 66.3, 63.7, 62.5 | 61.1, 59.1, 59.5 |

Why the CPU time per operation is lower with a quota was not investigated.
