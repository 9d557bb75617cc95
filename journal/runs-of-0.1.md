# The runs behind the figures of release 0.1

The manual gives each figure once, as the latest measurement. This entry says which build each one came from, and keeps the
runs that the manual dropped. [The CephFS entry](cephfs-comparison.md#runs) does the same for the comparison, whose runs span three builds.

## One machine

The figures of [performance](../docs/performance.md) came from commit 19346ff, except these from eb24f52:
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
