# What the fixes after 0.2 cost

`scripts/bench.sh` ran three times for each of c78da57 and 58dc3a7, alternately, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs.
Cells are the median and the range. Times are in ms.

| Benchmark | Measure | 0.2 | With the fixes |
| --- | --- | --- | --- |
| `task-directories` | Onset p99.9 | 7.5 (6.8–11) | 8.0 (7.2–8.3) |
| | Longest write | 11 (10–23) | 23 (16–30) |
| | Server CPU µs per operation | 64 (62–65) | 64 (63–65) |
| `write-rename` | Longest write | 19 (16–32) | 20 (20–20) |
| `hard-links` | Longest write | 28 (24–44) | 29 (27–29) |
| | Server CPU µs per operation | 70 (69–72) | 72 (70–73) |
| `creates@350000` | Longest write | 65 (38–68) | 61 (46–68) |
| `move-small` | Duration | 36 (33–38) | 35 (31–36) |
| `kill` | Longest write | 33 (32–35) | 32 (31–38) |
| `one-directory` | Million creates/s | 1.95 (1.84–2.04) | 1.84 (1.70–1.91) |
| `rename-file` | Thousand renames/s | 286 (249–301) | 263 (256–284) |

The medians of the peak rates are 5% and 8% lower. All ranges overlap, and no difference was traced to a fix.

The same comparison of c78da57 and 2547b47, with `LOAD_PERCENT=25` and the default `FILE_COUNT` of 200,000:

| Benchmark | Measure | 0.2 | With the fixes |
| --- | --- | --- | --- |
| `hard-links` | Longest write | 26 (24–39) | 29 (28–29) |
| `ancestor-rename` | Longest write | 12 (11–17) | 13 (12–13) |
| `full-load` | Longest write | 133 (113–163) | 115 (68–161) |
| | Server CPU µs per operation | 40 (40–41) | 41 (41–41) |
| `many-processes` | Longest write | **454** (253–713) | **389** (327–601) |
| `one-directory` | Million creates/s | 1.91 (1.84–1.92) | 1.88 (1.74–1.90) |
| `rename-file` | Thousand renames/s | 299 (277–313) | 299 (276–309) |

All ranges overlap here too. `many-processes` misses the 300 ms promise and has no relief with either build; its slow writes were not traced.

The mount was not timed. Its fixes add requests, which each bug's entry counts; the largest is probably the default `--acl full`.
