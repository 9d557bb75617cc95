# The wide split, on separate machines

Do the wider and earlier split, the shorter cross-shard calls and the early failover keep every write under 300 ms on 64 servers? **No: every run at full size had longer writes.**
No run had a wrong or unknown result, and every final tree was exact (`ancestor-rename` has none). Times are in ms, with the terms of [the previous series](burst-series.md). `old` is 0.1.

## Two unusable sets of machines

The first set had 19 outliers, which were not replaced, and up to 60% steal. The build is b02efb5; seven further runs were abandoned. Going on after this echo was a mistake.
A second set was returned after its echo (median 6.6, longest 3,906).

| Run | Onset | Relief | Longest | Over 300 | Excused | Read | Write | p99.9 | Packets | CPU, µs | False failovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 00-task-directories-echo | 1884 | - | 3217 | 162911 | 3257 | 7.58 | 7.58 | 1556 | 2.94 | - | 0 |
| 01-task-directories-new | 9568 | - | 10613 | 475933 | 3045 | 43.5 | 47.9 | 8782 | 4.61 | 82.9 | 1 |
| 02-task-directories-ack | 6488 | 2150 | 7485 | 158616 | 3976 | 16.3 | 19.6 | 5800 | 4.64 | 83 | 0 |
| 03-task-directories-norelay | 8585 | - | 11483 | 936764 | 2026 | 831 | 831 | 7733 | 4.24 | 90.2 | 8 |

## Half size: the relay of reads

32 servers and 39 client machines, with half of every rate and two bursts. Three outliers were not replaced. `ack` asks for an immediate reply to each `Append` that relays reads, and `norelay` turns the relay off.
`wip`, on a slightly later build, announces a guessed placement for a directory that clients use before its rename. In the last run the burst's owner pauses for 2 s.

| Run | Onset | Relief | Longest | Over 300 | Excused | Read | Write | p99.9 | Packets | CPU, µs | False failovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 00-hard-links-echo | 46.1 | 0 | 319 | 0 | 1 | 1.7 | 1.7 | 62.2 | 2.8 | - | 0 |
| 01-hard-links-new | 156 | - | 381 | 5 | 21 | 5.47 | 6.5 | 129 | 4.84 | 84.7 | 0 |
| 02-hard-links-ack | 268 | - | 419 | 5 | 29 | 5.25 | 6.66 | 152 | 4.93 | 84.4 | 0 |
| 03-hard-links-norelay | 208 | - | 337 | 1 | 5 | 6.05 | 6.14 | 106 | 4.3 | 84.5 | 0 |
| 04-write-rename-new | 87.6 | - | 189 | 0 | 0 | 5.12 | 6.53 | 52.7 | 4.49 | 78.7 | 0 |
| 05-write-rename-ack | 92.2 | 1200 | 171 | 0 | 0 | 4.64 | 5.66 | 58.4 | 4.64 | 79.2 | 0 |
| 06-write-rename-norelay | 150 | 500 | 377 | 3 | 0 | 6.17 | 6.21 | 68.1 | 4.01 | 78.2 | 0 |
| 07-write-rename-wip | 75.8 | - | 202 | 0 | 0 | 5.63 | 7.13 | 60.2 | 4.49 | 78.3 | 0 |
| 08-ancestor-rename-new | 85.5 | - | 185 | 0 | 0 | 5.73 | 7.07 | 45.3 | 4.71 | 83.3 | 0 |
| 09-ancestor-rename-ack | 125 | - | 603 | 164 | 381 | 5.41 | 6.53 | 95.7 | 4.83 | 84.7 | 0 |
| 10-ancestor-rename-norelay | 87.6 | - | 373 | 169 | 14 | 5.86 | 5.86 | 41.5 | 4.24 | 81.9 | 0 |
| 11-ancestor-rename-wip | 79.9 | - | 278 | 0 | 0 | 6.5 | 8.13 | 89.1 | 4.6 | 83.3 | 0 |
| 12-task-directories-new | 151 | 50 | 926 | 20 | 0 | 5.92 | 7.1 | 53.5 | 4.59 | 82.7 | 0 |

The relay stays: reads were 0.1 to 1.0 ms shorter in all three pairs, for 0.5 packets per operation and 0.3 to 1.2 ms per write. `ack` gained 0.2 to 0.5 ms more for 0.1 packets, with no better tail, and `wip` showed no clear gain. Neither was kept.

## The declared series

64 servers and 78 client machines at the full load, on d50fce5. Spares replaced the five outliers of a preliminary echo. The series' own echo then had two other outliers, which stayed.
Run 16 has new writers, 18 paths 15 deep, 19 has 256 parents, 20 no ramp and 22 has 4,000 writers. The second burst's owner is killed in run 23 and paused in run 24, 30 ms after its start.
Four more runs were planned and not reached: 312 mounts, two with a slow server, and cold connections.

| Run | Onset | Relief | Longest | Over 300 | Excused | Read | Write | p99.9 | Packets | CPU, µs | False failovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 00-task-directories-echo | 94.2 | 0 | 425 | 4 | 18 | 2.17 | 2.17 | 41.5 | 2.95 | - | 0 |
| 01-task-directories-new | 257 | 200 | 429 | 7 | 44 | 8.45 | 10.5 | 97.8 | 4.81 | 77.8 | 0 |
| 02-task-directories-old | 496 | 550 | 1211 | 2213 | 1562 | 7.1 | 6.91 | 508 | 4.18 | 70.7 | 0 |
| 03-task-directories-new | 178 | 250 | 755 | 166 | 253 | 8.38 | 9.92 | 197 | 4.83 | 78.1 | 0 |
| 04-task-directories-old | 717 | 200 | 1116 | 4533 | 85 | 8.96 | 8.89 | 203 | 4.08 | 70.1 | 0 |
| 05-task-directories-new | 262 | 150 | 1556 | 1339 | 857 | 7.49 | 9.09 | 305 | 4.89 | 78 | 0 |
| 06-task-directories-old | 270 | 2100 | 551 | 82 | 70 | 8.38 | 8.19 | 108 | 4.11 | 70.5 | 0 |
| 07-hard-links-new | 467 | - | 728 | 1268 | 73 | 8.96 | 10.8 | 131 | 4.91 | 78.4 | 1 |
| 08-hard-links-old | 635 | - | 810 | 14779 | 736 | 8.51 | 8.32 | 95.2 | 4.21 | 71.7 | 0 |
| 09-hard-links-new | 465 | - | 630 | 6993 | 131 | 8.26 | 10.2 | 109 | 4.96 | 78.8 | 0 |
| 10-hard-links-old | 1556 | - | 2482 | 12392 | 811 | 9.21 | 8.45 | 1638 | 4.2 | 71.1 | 0 |
| 11-hard-links-new | 1221 | - | 1523 | 86008 | 1142 | 8.16 | 9.98 | 221 | 4.91 | 78.8 | 1 |
| 12-hard-links-old | 721 | - | 1185 | 43506 | 1330 | 9.21 | 8.96 | 147 | 4.2 | 71.7 | 0 |
| 13-write-rename-new | 7078 | - | 8323 | 29165 | 2366 | 10.4 | 12.5 | 6619 | 4.8 | 76 | 0 |
| 14-ancestor-rename-new | 573 | - | 1434 | 144224 | 1919 | 10.8 | 12.9 | 524 | 5.02 | 78.2 | 1 |
| 15-flat-listed-new | 255 | - | 1138 | 1525 | 1104 | 9.02 | 10.9 | 504 | 4.87 | 79.1 | 0 |
| 16-flat-empty-new | 266 | 300 | 1119 | 2091 | 663 | 9.79 | 12.2 | 179 | 4.85 | 78.8 | 1 |
| 17-flat-populated-new | 248 | - | 468 | 77 | 76 | 7.62 | 9.21 | 137 | 4.87 | 79.6 | 0 |
| 18-populated-tree-new | 504 | 800 | 1197 | 13259 | 688 | 9.09 | 10.9 | 399 | 4.92 | 81.3 | 2 |
| 19-overlapping-new | 1253 | - | 2148 | 21000 | 2300 | 9.54 | 11.8 | 811 | 4.56 | 73.3 | 0 |
| 20-pulsing-new | 182 | 150 | 649 | 361 | 65 | 9.41 | 11.2 | 103 | 4.66 | 72.5 | 0 |
| 21-purge-new | 885 | 2450 | 2080 | 6375 | 1493 | 8.64 | 10.5 | 983 | 4.77 | 77.7 | 0 |
| 22-creates-new | 1647 | 200 | 3096 | 7015 | 1243 | 10.9 | 12.9 | 1106 | 4.8 | 78.6 | 0 |
| 23-task-directories-new | 2671 | 450 | 4290 | 10492 | 381 | 9.09 | 11.1 | 3080 | 4.86 | 76.9 | 1 |
| 24-task-directories-new | 307 | 500 | 762 | 413 | 390 | 8.57 | 10 | 289 | 4.82 | 77 | 0 |

## What the traces show

- **Starved client machines.** In each run, 6 to 20 machines had over 25% steal, and the slowest machine changed between runs, so replacing outliers does not help. In runs 3, 5, 13, 15, 16 and 21 to 23,
  one client machine held 67 to 82% of the slowest writes' time, and its pauses were the largest cause. The echo had four unexcused calls over 300 ms as well.
- **`hard-links` and `ancestor-rename` are limited by the servers.** The median write of their bursts is 23 to 90 and 89 to 134 ms. In run 9, one server held 64% of the tail, and half of the tail was a primary's receive queue.
  In runs 11 and 14, 58% was commit or queueing, and no machine had over 13%; each of them had a false failover, which may be a cause or an effect. Budgets of links were not built.
- **The medians did not improve at this size.** A read takes as long as in 0.1, and a write about 1.7 ms longer, with 17% more packets and 10% more CPU time.
- **Seven false failovers** occurred in 18 runs of about 20 s, which is about 70 per hour, and each run had 3 to 8 reports of a slow server. No run had `adaptive_failover = false`, so their net effect is unknown.
- **A paused owner** now gives an onset of 307 ms, against 2,114 in the previous series. A killed one gives 324 ms in its burst.
