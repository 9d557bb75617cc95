# The runs behind the figures of release 0.1

The manual gives each figure once, as the latest measurement. This entry says which build each one came from, and keeps the
runs that the manual dropped. [The CephFS entry](cephfs-comparison.md#runs) does the same for the comparison, whose runs span three builds.

## One machine

[The figures of 0.1](#the-manuals-figures-of-01) came from commit 19346ff, except these from eb24f52:
`populated-tree`, `flat-empty`, `flat-populated`, `write-rename`, `ancestor-rename`, `overlapping`, `pulsing`, `purge`, `flat-empty@350000`, `flat-populated@350000`, `populated-tree@350000`, `pulsing@350000`, `purge@350000`, `overlapping@250000`, `memory`, and the rates that saturate the machine.

The tag `baseline`, alternating with `task-directories`:

| Benchmark | Onset p99.9 | Relief | Longest write | Median write | Background p99.9 | Forwards per operation | Server CPU µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `task-directories` at the tag `baseline`, alternating | 287 (122–299) | 50 (0–350) | 355 (163–408) | 2.5 | 204 | 0.28 | 102 |

**A busy host breaks the latency targets.** Each benchmark prints its steal time, for which the vCPUs waited for the host. It was under
10 s per run unless stated. `hard-links@180000` had no relief in one of two runs at 4 s, and in all three at 11 to 30 s, with a median write of 16 to 22 ms. On a slower machine it had none in three runs at 0 to 3 s.

The first seven kinds above one server's capacity were also run, at eb24f52, six times each at 375,000 creates/s, 3.4 times one shard's rate. In the 17 runs with under 1 s of steal time, relief took at most
100 ms and the longest write 226 ms. Of the 25 with 15 to 71 s, **21 missed the relief target**, and four had a write of **327 to 694 ms**.

## Migration against the alternatives

Medians of three runs with shorter bursts, at commit 003f0b3, which contains a prototype that places each
directory by the hash of its path. The last row is from a later commit with the same prototype. Without the
balancer one server owns everything. Cells are the onset p99.9 in ms, with the share of operations that span
shards in parentheses.

| Workload | Migration | Balancer off | Static hashing |
| --- | --- | --- | --- |
| `task-directories` | 14 (0%) | 20 | 12 (3%) |
| `populated-tree` | 7 (0%) | 18 | 8 (3%) |
| `flat-empty` | 12 (1%) | 8 | 8 (4%) |
| `flat-populated` | 16 (1%) | 9 | 7 (4%) |
| `write-rename` | 23 (6%) | 524 | 21 (9%) |
| `hard-links` | 69 (33%) | 24 | 29 (35%) |
| `ancestor-rename` | 22 (4%) | 13 | 20 (8%) |
| `overlapping` | 18 (0%) | 1,368 | 17 (2%) |
| `pulsing` | 19 (0%) | 74 | 10 (4%) |
| `purge` | 13 (0%) | 36 | 18 (4%) |
| `creates`, 600,000/s | 57 (0%) | 4,047 | 20 (1%) |
| `flat-empty`, 600,000/s | 139 (4%) | 4,653 | 3,391 (1%) |

One server takes most bursts of 50,000 creates/s here, because eight client processes batch their requests.
Static hashing needs no reaction time, so it usually does as well as migration or better, until one directory
exceeds a server's capacity.

## Separate machines

What the runs of [scaling](../docs/scaling.md) lacked, compared with release 0.1:

| Runs | Missing |
| --- | --- |
| All on separate machines | Pushed hints, the longer wait for offers, and the connections for forwarded requests |
| 64 servers at full load, and the fault run | Also request pacing, the grant prefetch and the shorter TCP timeout, which were measured only on 32 servers |
| The first with 64 servers and the one with 256, of "8 to 1,000 servers" | Also the batching of range changes by cluster size |

The fault run retransmitted sooner after a failover than 0.1 does; its pause of 2 s cost 609 ms of call time. Bursts on slow machines reached call times
of 491 ms in another run at full load, and 701 ms in the fault run.

`many-processes` on 32 vCPUs, before the scheduling that local clusters now use: the longest write took 39 and 69 ms at 10% of the load, 516 ms at 20% and 1,291 ms at 35%.

## Simulated bursts

Only the last row is from the code of 0.1.

| Servers | Clients | Background operations/s | Burst creates/s | Seeds | Longest write, ms |
| --- | --- | --- | --- | --- | --- |
| 64 | 20,000 in 936 processes | 400,000 | 50,000 | 3 | 143 to 156 |
| 256 | 25,600 | 102,400 | 100,000 | 3 | 203 to 236 in the bursts |
| 500 | 50,000 | 200,000 | 100,000 | 1 | 288 |
| 1,000 | 100,000 | 400,000 | 100,000 | 2 | 256 and 258 |

The 300 ms target held with 1,000 servers, in two seeds; the simulator reports no relief time. That burst starts at 185,000 requests/s, five times what its first owner can receive.
In two earlier runs, the owner split within 30 ms, its clients knew of it after 50 ms, and it forwarded its backlog until 220 to 270 ms.

In those two runs, the longest write took 20 and 23 ms after a server was killed, and 177 and 448 ms after another was paused. Both were lightly loaded, so this does not show the bounds for a loaded owner.

## The manual's figures of 0.1

By [the manual's method](../docs/performance.md#method). Steal time was under 10 s per run unless stated.

### Bursts of 50,000 creates/s

16 servers, 20,000 clients and 100,000 background operations/s. The targets are an onset p99.9 of 100 ms,
relief in 250 ms, and no write above 300 ms. Times are in ms.

| Benchmark | Onset p99.9 | Relief | Longest write | Median write | Background p99.9 | Forwards per operation | Server CPU µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `task-directories` | 13 (13–19) | 0 | 24 (17–35) | 2.7 | 7 | 0.01 | 54 |
| `populated-tree` | 6 (5–7) | 0 | 18 (11–39) | 2.6 | 7 | 0.02 | 56 |
| `flat-empty` | 7 (7–10) | 0 | 17 (13–18) | 2.6 | 5 | 0.02 | 54 |
| `flat-populated` | 6 (6–15) | 0 | 35 (35–64) | 2.6 | 15 | 0.02 | 56 |
| `write-rename` | 16 (16–20) | 0 | 29 (28–32) | 2.9 | 9 | 0.01 | 51 |
| `hard-links` | 44 (40–54) | 50 (50–100) | 52 (50–63) | 5.1 | 13 | 0.01 | 61 |
| `ancestor-rename` | 11 (11–29) | 0 (0–250) | 32 (14–39) | 2.5 | 7 | 0.02 | 55 |
| `overlapping` | 18 (15–33) | 0 | 24 (19–37) | 2.9 | 7 | 0.02 | 41 |
| `pulsing` | 19 (13–39) | 0 (0–50) | 30 (22–52) | 2.6 | 6 | 0.01 | 57 |
| `purge` | 9 (5–13) | 0 | 29 (23–35) | 2.5 | 6 | 0.02 | 55 |

### The full load on 64 servers

`full-load` adds those bursts to 400,000 operations/s, from 20,000 clients in 8 processes. The targets are relief in 1 s and no write above 300 ms. It uses nearly
all 32 vCPUs, so the result depends on the host. The second machine needs a tenth more CPU time per operation.

| Machine | Runs | Steal time, s | Onset p99.9 | Relief | Longest write |
| --- | --- | --- | --- | --- | --- |
| First | 7 | 0–6 | 32 (29–38) | 50 (50–150) | 99 (73–122) |
| First | 2 | 8, 17 | 57, 112 | **none** | 122, 133 |
| Second | 8 | 7–48 | 143 (79–194) | **none** | 295 (219–**373**); **four runs over 300** |

The longest writes are usually in the first 300 ms, in which all clients start with cold caches. On a tree of 3.5 million entries, that start takes **307 to 360 ms** (four runs on the second machine).

### Bursts above one server's capacity

350,000 creates/s is 3.2 times one shard's rate with one request per message, and nearly its pipelined rate. Kinds with more
calls per create run at a lower rate, which still makes over 300,000 calls/s. The targets are relief in 250 ms and no write above 300 ms.

| Benchmark | Onset p99.9 | Relief | Longest write | Median write |
| --- | --- | --- | --- | --- |
| `creates@350000` | 31 (28–33) | 50 | 46 (44–50) | 3.4 |
| `task-directories@350000` | 47 (45–51) | 50 | 76 (69–109) | 4.0 |
| `flat-empty@350000` | 38 (35–49) | 50 (50–100) | 57 (53–81) | 6.2 |
| `flat-populated@350000` | 39 (13–48) | 0 | 77 (26–85) | 4.7 |
| `populated-tree@350000` | 49 (15–59) | 0 | 73 (27–105) | 4.2 |
| `pulsing@350000` | 56 (49–66) | 50 (50–100) | 82 (66–93) | 4.0 |
| `purge@350000` | 25 (8–48) | 0 | 50 (15–82) | 3.3 |
| `overlapping@250000`, two at once | 48 (39–57) | 50 (50–100) | 77 (56–87) | 4.3 |
| `write-rename@150000` | 51 (48–54) | 50 | 85 (84–89) | 5.2 |
| `hard-links@180000` | 126 (93–134) | 200 (150–200) | 164 (121–166) | 8.1 |
| `ancestor-rename@250000` | 29 (25–36) | 50 | 39 (37–60) | 3.2 |

Most writes of `hard-links` span two shards and take two commits, so their median is nearest to the 10 ms that define relief.
At that rate it has no relief on a slower machine, and in some runs with only 4 s of steal time.

Higher rates saturate the machine, which also runs the clients, at about a million calls/s. The worst run of each has 24 to 73 s of steal time.

| Benchmark | Onset p99.9 | Relief | Longest write | Median write |
| --- | --- | --- | --- | --- |
| `creates@800000` | 131 (73–340) | 50, **none, none** | 296 (129–**500**) | 6.6 |
| `hard-links@350000` | 483 (389–713) | **none** | **628** (566–976) | 91 |
| `write-rename@350000` | 1,311 (1,229–3,178) | **none** | **1,788** (1,579–3,477) | 549 |

### Moves, failures and peak rates

| Benchmark | Measure | Result | Target |
| --- | --- | --- | --- |
| `move-small`: 10,000 files under 50,000 creates/s | duration | 38 ms (35–39) | 50 ms |
| | longest write | 20 ms (18–24) | 30 ms |
| `move-large`: 1,000,000 files under that load | files/s | 733,000 (683,000–737,000) | 500,000 |
| | longest write | 18 ms (16–20) | 30 ms |
| `kill`: SIGKILL of a loaded owner | longest write | 38 ms (33–40) | 200 ms |
| `silence`: SIGSTOP of a loaded owner | longest write | 429 ms (424–438) | 600 ms |
| `single`: one shard, one request per message | creates/s | 110,000 (97,000–120,000; nine runs) | 5 times [CephFS](../docs/comparison.md) |
| `pipelined`: one shard | creates/s | **394,000** (331,000–414,000; nine runs) | 400,000 |
| `one-directory`: 16 servers | creates/s | 1,800,000 (1,600,000–1,820,000) | 1,200,000 |
| `rename-file`: across shards | renames/s | 267,000 (264,000–277,000) | 100,000 |
| `rename-directory`: across shards | renames/s | 200,000 (200,000–202,000) | 76,000 |
| `memory`: 10 million files, process overhead included | resident bytes per file and replica | 108 (one run) | 150 |
| `steady`: even load | moves after the first 2 s | 0 | 0 |
| | median with the balancer; with `BALANCER=off` | **1.8 ms** (1.8–1.9); 1.7 ms (1.6–1.7) | not slower |
| | p99.9 likewise, the first 2 s included | **8.4 ms** (5.1–9.0); 4.4 ms (3.8–5.3) | |

## On separate machines

With 64 servers, 0.1 made 9.9 million (8.3–10.1) pipelined creates/s, with 64 concurrent `bench peak create --shard I --depth 8192 --start-at T`.

### Faults

One run of the same load: 57 s, ten bursts and 23.9 million operations. Two moves of a million files under 1,000
creates/s, and the `races` workload across three shards, ran beside it.

| Fault | Longest call time of a write |
| --- | --- |
| Power loss of the exporter during a move | 553 ms; 640 ms open loop in the moving tree |
| Power loss of the importer during a move | 743 ms; 777 ms open loop in the moving tree |
| Power loss of a rename participant | 878 ms; 1,132 ms open loop in `races` |
| Pause (four, in a separate run) | 548 to 602 ms, against a target of 600 ms; 1,024 ms open loop |
| Partition for 3 s | 891 ms |
| Machine destroyed | 1,137 ms |
| Its three replicas rebuilt, which starts after 30 s and takes 0.8 s | 156 ms |
| A disk limited to 20 operations/s for 9 s, and etcd and all controllers stopped for 5 s | 301 ms |

All four histories are linearizable, the final trees are exact, and fsck is clean. The main check allows 9.5 ms of
clock skew, a bound measured before and after the run, and checks 44,198 entry counts by range only.

Before Linux 6.15, the kernel's minimum retransmission timeout cannot be lowered per socket, so a lost packet can cost 200 ms instead of 50.

### 8 to 1,000 servers

Each server adds 400 operations/s without skew, 100 clients and 5,000 files. Eight servers share a machine, except in the
cluster of eight; the machine's packet rate limits the load. Two bursts of 100,000 creates/s, three times what a
machine can receive, are followed by a SIGKILL and a SIGSTOP. Each value is one run.

![Server CPU per operation and write latency by cluster size](scaling.svg)

| Servers | 8 | 64 | 256 | 1,000 | Target at 1,000 |
| --- | --- | --- | --- | --- | --- |
| Server CPU per steady operation, µs | 428 | 282, 301 | 298 | 297, 306, 308 | 1.25 times that of 64 |
| Median steady write, ms | 7.1 | 8.0, 9.5 | 8.9 | 9.3, 12.8, 14.4 | |
| Forwards per operation, from cold caches | 0.01 | 0.03, 0.03 | 0.06 | 0.22, 0.21, 0.22 | |
| Onset p99.9, ms | no burst | 199, 183 | 167 | 1,909, 926, 3,555 | no write over 300; **missed** |
| Longest call time in the 2 s around SIGKILL, ms | 47 | 104, 57 | 93 | 2,198, 390, 361 | 200; **missed** |
| The same around SIGSTOP, ms | 389 | 435, 482 | 478 | 2,000, 697, 505 | 600; **missed in two runs** |

CPU per operation is high because nothing is batched at this load. With 1,000 servers, calls of 300 to 700 ms also occur without a burst or
a fault, and in two runs an overloaded machine caused false failovers. The last run's tree was checked: it is exact, and fsck is clean (44 s).
