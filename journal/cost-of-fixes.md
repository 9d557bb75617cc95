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

The mount was not timed. Its fixes add requests, which each bug's entry counts; the largest is probably the default `--acl full`.
