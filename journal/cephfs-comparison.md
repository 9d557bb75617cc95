# Comparing with CephFS

## Problem

The first CephFS figures were taken on another day, under other load and with other traces than Canopy's. This machine's speed varies too much for that:
within one hour the same pipeline took 9.3 to 13.0 s on ext4. [The comparison](../docs/comparison.md) therefore replays each trace on CephFS and directly afterwards on Canopy.

## Choices

- **The same absolute load, not the same share of capacity.** 5,000 creates/s is about 40% of one MDS and 3% of one shard. Half of Canopy's capacity would only show CephFS's queue growing.
  So the move and failover rows are easier for Canopy than its own targets are.
- **100,000 files for the large move.** Creating a million takes CephFS about two minutes and, by extrapolation, 20 GB.
- **Pins for the mixed trace.** CephFS's balancer needs longer than that trace lasts. The `creates` trace shows the balancer alone.
- **Durability by group commit** for libcephfs, and by `mds_early_reply = false` for mdtest, which cannot share a `syncfs`. In the first measurements the latter was 29% slower.
- **Operations that CephFS had not started at the timeout** count as finishing then, so its latencies in the burst rows are lower bounds.

## Runs

Canopy was at about c635586 until 05:15, at 1f9953c until 05:29, and at 668f95c afterwards. Before that last version, one of the seven CPUs of the CephFS clients also took the disk's interrupts. The page uses the last three runs of each trace.
Latencies are in milliseconds, over the whole run.

| Time | Trace | System | Operations/s | Median | Longest | Move |
| --- | --- | --- | --- | --- | --- | --- |
| 05:03 | creates | CephFS | 13,652 | 17 | 51 | |
| 05:03 | creates | Canopy | 171,292 | 1.4 | 3.8 | |
| 05:27 | creates | CephFS | 13,390 | 17 | 118 | |
| 05:27 | creates | Canopy | 160,998 | 1.5 | 3.8 | |
| 05:28 | creates | CephFS | 13,116 | 18 | 64 | |
| 05:28 | creates | Canopy | 164,923 | 1.5 | 3.5 | |
| 05:38 | creates | CephFS | 12,277 | 19 | 48 | |
| 05:38 | creates | Canopy | 168,560 | 1.4 | 3.8 | |
| 05:42 | creates | CephFS | 10,584 | 22 | 64 | |
| 05:42 | creates | Canopy | 159,422 | 1.5 | 3.9 | |
| 05:43 | creates | CephFS | 11,853 | 20 | 63 | |
| 05:43 | creates | Canopy | 160,231 | 1.5 | 4.4 | |
| 05:28 | failover, tuned | CephFS | 2,248 | 14 | 3,690 | |
| 05:28 | failover, tuned | Canopy | 4,999 | 0.9 | 32 | |
| 05:28 | failover, tuned | CephFS | 2,622 | 12 | 2,830 | |
| 05:28 | failover, tuned | Canopy | 4,998 | 0.8 | 33 | |
| 05:39 | failover, tuned | CephFS | 2,319 | 15 | 3,440 | |
| 05:39 | failover, tuned | Canopy | 4,999 | 0.9 | 34 | |
| 05:43 | failover, tuned | CephFS | 2,244 | 14 | 3,600 | |
| 05:43 | failover, tuned | Canopy | 4,998 | 1.1 | 30 | |
| 05:44 | failover, tuned | CephFS | 2,425 | 16 | 3,180 | |
| 05:44 | failover, tuned | Canopy | 4,999 | 1.0 | 37 | |
| 05:05 | failover, default | CephFS | 525 | 12 | 21,900 | |
| 05:05 | failover, default | Canopy | 4,998 | 0.8 | 33 | |
| 05:03 | move 10,000 | CephFS | 4,986 | 15 | 518 | 432 |
| 05:03 | move 10,000 | Canopy | 4,998 | 0.9 | 24 | 67 |
| 05:27 | move 10,000 | CephFS | 4,978 | 13 | 487 | 340 |
| 05:27 | move 10,000 | Canopy | 4,998 | 0.9 | 16 | 53 |
| 05:28 | move 10,000 | CephFS | 4,984 | 11 | 386 | 287 |
| 05:28 | move 10,000 | Canopy | 4,999 | 0.8 | 17 | 58 |
| 05:39 | move 10,000 | CephFS | 4,978 | 26 | 500 | 382 |
| 05:39 | move 10,000 | Canopy | 4,998 | 0.9 | 12 | 57 |
| 05:42 | move 10,000 | CephFS | 4,970 | 16 | 531 | 389 |
| 05:42 | move 10,000 | Canopy | 4,998 | 0.9 | 19 | 60 |
| 05:43 | move 10,000 | CephFS | 4,975 | 28 | 562 | 431 |
| 05:43 | move 10,000 | Canopy | 4,997 | 0.9 | 17 | 69 |
| 05:29 | move 100,000 | CephFS | 4,995 | 172 | 1,780 | 2,850 |
| 05:29 | move 100,000 | Canopy | 5,000 | 0.8 | 15 | 112 |
| 05:40 | move 100,000 | CephFS | 4,995 | 409 | 2,180 | 2,810 |
| 05:40 | move 100,000 | Canopy | 4,999 | 0.9 | 9.7 | 109 |
| 05:40 | move 100,000 | CephFS | 4,993 | 427 | 2,230 | 2,830 |
| 05:40 | move 100,000 | Canopy | 4,999 | 0.9 | 8.8 | 111 |
| 05:03 | rename-dir | CephFS | 996 | 230 | 341 | |
| 05:03 | rename-dir | Canopy | 27,299 | 7.1 | 19 | |
| 05:27 | rename-dir | CephFS | 1,048 | 223 | 361 | |
| 05:27 | rename-dir | Canopy | 32,533 | 6.5 | 13 | |
| 05:28 | rename-dir | CephFS | 1,156 | 171 | 364 | |
| 05:28 | rename-dir | Canopy | 32,849 | 6.2 | 14 | |
| 05:39 | rename-dir | CephFS | 1,135 | 214 | 318 | |
| 05:39 | rename-dir | Canopy | 28,814 | 8.1 | 14 | |
| 05:43 | rename-dir | CephFS | 1,106 | 195 | 347 | |
| 05:43 | rename-dir | Canopy | 28,611 | 7.7 | 14 | |
| 05:43 | rename-dir | CephFS | 880 | 255 | 475 | |
| 05:43 | rename-dir | Canopy | 26,790 | 8.3 | 16 | |
| 05:03 | rename-file | CephFS | 1,483 | 171 | 240 | |
| 05:03 | rename-file | Canopy | 37,466 | 6.1 | 18 | |
| 05:27 | rename-file | CephFS | 1,625 | 152 | 228 | |
| 05:27 | rename-file | Canopy | 44,142 | 5.3 | 12 | |
| 05:28 | rename-file | CephFS | 1,570 | 163 | 238 | |
| 05:28 | rename-file | Canopy | 41,419 | 5.7 | 14 | |
| 05:39 | rename-file | CephFS | 1,507 | 165 | 287 | |
| 05:39 | rename-file | Canopy | 43,103 | 5.3 | 12 | |
| 05:43 | rename-file | CephFS | 1,331 | 189 | 273 | |
| 05:43 | rename-file | Canopy | 35,412 | 6.4 | 19 | |
| 05:43 | rename-file | CephFS | 1,500 | 168 | 222 | |
| 05:43 | rename-file | Canopy | 40,908 | 6.0 | 12 | |
| 05:14 | task-directories | CephFS | 13,292 | 15,900 | 37,400 | |
| 05:14 | task-directories | Canopy | 126,658 | 1.7 | 30 | |
| 05:40 | task-directories | Canopy | 126,658 | 1.6 | 18 | |
| 05:40 | task-directories | Canopy | 126,658 | 1.7 | 12 | |
| 05:13 | burst of creates | CephFS | 5,633 | 20,200 | 34,400 | |
| 05:13 | burst of creates | Canopy | 30,000 | 1.7 | 12 | |
