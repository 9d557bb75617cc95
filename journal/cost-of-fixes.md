# What the fixes after 0.2 cost

`scripts/bench.sh` and `tests/benchmarks/mount_benchmark.py` ran three times for each of c78da57 and 0369a02, alternately, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs.
The mount ran as root with its defaults and a local data directory. Cells are the median and the range. Times are in ms.

| Benchmark | Measure | 0.2 | With the fixes |
| --- | --- | --- | --- |
| `task-directories` | Onset p99.9 | 7.6 (7.6–8.6) | 12 (10–12) |
| | Longest write | 12 (11–30) | 25 (19–38) |
| | Server CPU µs per operation | 66 (65–66) | 65 (64–66) |
| `hard-links` | Longest write | 31 (31–34) | 30 (30–32) |
| `full-load` | Longest write | 255 (162–264) | 184 (181–322) |
| | Server CPU µs per operation | 41 (41–42) | 42 (41–43) |
| `move-small` | Duration | 45 (35–46) | 46 (43–48) |
| `kill` | Longest write | 38 (31–40) | 34 (32–41) |
| `one-directory` | Million creates/s | 1.73 (1.38–1.81) | 1.75 (1.47–1.80) |
| `rename-file` | Thousand renames/s | 264 (240–276) | 256 (245–265) |
| Mount, per call | `stat` at depth 10 | 1.49 (1.48–1.63) | 1.28 (1.26–1.47) |
| | Create | 3.0 (2.9–3.1) | 3.2 (2.3–3.3) |
| | Rename | 2.7 (2.5–2.9) | 2.6 (2.3–2.8) |
| Mount, per file | `cp -a` | 4.2 (4.1–4.8) | 4.7 (4.5–5.0) |
| | `rsync -a` | 12 (11–13) | 12 (11–14) |
| | `git clone` | 5.3 (5.2–5.6) | 5.5 (5.2–5.9) |
| | `ls -lR` | 0.82 (0.76–0.84) | 1.58 (1.52–1.72) |

- **`ls -lR` takes twice as long,** with 2.4 instead of 1.3 requests per file. The probable cause is the default `--acl full`.
- **The onset of `task-directories` is higher in all three runs.** It was not traced; at 58dc3a7 it was 8.0 against 7.5.
- One run of `full-load` missed the 300 ms promise, with 16 s of steal time. Such runs had no relief with either build.
- No other measure is worse beyond the ranges.
- **Scattered stores to a mapping on NFS are [far slower](bug-merged-writeback-undoes-write.md).** Each bug's entry has the other costs.

An earlier comparison, of c78da57 and 2547b47, with `LOAD_PERCENT=25` and the default `FILE_COUNT` of 200,000:

| Benchmark | Measure | 0.2 | With the fixes |
| --- | --- | --- | --- |
| `hard-links` | Longest write | 26 (24–39) | 29 (28–29) |
| `ancestor-rename` | Longest write | 12 (11–17) | 13 (12–13) |
| `full-load` | Longest write | 133 (113–163) | 115 (68–161) |
| | Server CPU µs per operation | 40 (40–41) | 41 (41–41) |
| `many-processes` | Longest write | **454** (253–713) | **389** (327–601) |
| `one-directory` | Million creates/s | 1.91 (1.84–1.92) | 1.88 (1.74–1.90) |
| `rename-file` | Thousand renames/s | 299 (277–313) | 299 (276–309) |

All ranges overlap here. `many-processes` misses the 300 ms promise and has no relief with either build, because [the machine runs out of CPU time](bug-long-writes-in-bursts.md).

A third series, of c78da57 and 2ce281c, is left out: half of its runs lost 100 to 2,800 s of CPU time to the host.
