# Runs on separate machines before release 0.4

These figures stood in the manual until [the fifth series](where-the-time-goes.md#fifth-series-the-release-candidate) replaced them. They are of release 0.2 unless stated, on other machines.

## Hardware

AMD EPYC virtual machines on shared hosts: 4 or 5 vCPUs for servers, 3 for clients. Their speeds differ by up to a
factor of two, and the network runs through user-space tunnels that use about 1.5 cores of a busy machine. A plain
TCP echo of 128 bytes shows its limits:

| Echo traffic | Result |
| --- | --- |
| One connection | median 1.5 to 2.8 ms |
| The schedule of the full load below, from 78 machines to 64 | median 2.2 ms, p99.9 42 ms, maximum 425 ms |
| 77 machines to one, closed loop | 34,000 requests/s |
| 77 machines to one, 69,000 requests/s for one second | median 353 and 506 ms |

A write takes two round trips, so a 2 ms median and a 20 ms p99.9 are out of reach on this network. A burst
of 50,000 creates/s is 70,000 requests/s, twice what its first owner can receive.

## 64 servers at full load

**The promise of 300 ms per write is not met with default settings.** 20,000 clients in 936 processes on 78 machines work on 2 million files. The background rises to
400,000 operations/s in 6 s, and three bursts add 50,000 creates/s. Each result and the final tree were checked. Five machines with a slow echo were replaced beforehand.
Cells are the median and range of three alternating runs of `task-directories`, in ms.

| Measure | 0.2 | 0.1 | Promise or target |
| --- | --- | --- | --- |
| Longest write | 755 (429–1,556) | 1,116 (551–1,211) | 300; **missed** |
| Writes over 300 ms that no pause of their client explains | 166 (7–1,339) | 2,213 (82–4,533) | 0; **missed** |
| Onset p99.9 | 257 (178–262) | 496 (270–717) | 100; **missed** |
| Relief | 200 (150–250) | 550 (200–2,100) | 1,000 |
| Median read between bursts | 8.4 (7.5–8.5) | 8.4 (7.1–9.0) | 3.7; **missed** |
| Median write between bursts | 9.9 (9.1–10.5) | 8.2 (6.9–8.9) | 5.0; **missed** |
| Write p99.9 between bursts | 197 (98–305) | 203 (108–508) | 104; **missed in two runs** |
| Forwards; packets; server CPU per operation | 0.005; 4.8; 78 µs | 0.006; 4.1; 71 µs | |

Other bursts, one run each unless a range is given:

| Workload | Onset p99.9, ms | Relief, ms | Longest write, ms |
| --- | --- | --- | --- |
| `hard-links` | 467 (465–1,221); 0.1: 721 (635–1,556) | none | 728 (630–1,523); 0.1: 1,185 (810–2,482) |
| `write-rename` * | 7,078 | none | 8,323 |
| `ancestor-rename`, which has no final tree | 573 | none | 1,434 |
| `flat-listed` * | 255 | none | 1,138 |
| `flat-empty`, new writers * | 266 | 300 | 1,119 |
| `flat-populated` | 248 | none | 468 |
| `populated-tree`, 15 deep | 504 | 800 | 1,197 |
| `overlapping`, 256 parents | 1,253 | none | 2,148 |
| `pulsing`, no ramp | 182 | 150 | 649 |
| `purge` * | 885 | 2,450 | 2,080 |
| `creates`, 4,000 writers * | 1,647 | 200 | 3,096 |

In the runs marked *, one client machine that lacked CPU time held at least two thirds of the slowest writes' time. `hard-links` and `ancestor-rename` queue at the servers.
False failovers occurred at about 70 per hour; since release 0.3, each one [delays early failovers](../docs/replication.md#early-failover).

Release 0.1 made 9.9 million (8.3–10.1) pipelined creates/s here, with 64 concurrent `bench peak create --shard I --depth 8192 --start-at T`. Later releases were not measured.

## Faults

Times are in ms. `off` is `adaptive_failover = false`. A quarter of the full load is 16 servers and 20 client machines, with a quarter of every rate and count.

**An owner fails 30 ms after its burst begins, for 3 s.** Cells are the longest write that was due from 0.5 s before the fault until 2 s after it. The promised 300 ms are **missed**.

| Fault | Full load, one run | The same, `off` | A quarter, three runs | The same, `off` |
| --- | --- | --- | --- | --- |
| Pause | 754 | 2,420 | 377 (274–471) | 894 (758–978) |
| Kill | 823 | | | |

At the full load the longest write of the 2 s before these faults was already 427 to 933 ms. A pause also catches the burst's backlog on a machine that then runs two shards.

**One server is slow or half-connected.** Cells are the longest write from 2 s after the fault begins, and write p99.9 from 5 s after it as a multiple of that before it.
The promise is 300 ms, and the target 1.5. One run each at a quarter of the full load, unless stated.

| Fault | Default | `off` |
| --- | --- | --- |
| A fifth of its CPU time | 75; 1.4 | 363; 7.6 |
| The same at the full load | 684; 1.3 (**missed**; 559 before the fault) | |
| Pauses of 600 ms every 1.5 s | 132; 0.7 | 536; 7.0 |
| 20 ms more delay | 110; 1.3 | 201; 1.0 |
| A disk limited to 100 operations/s | 73; 1.3 | 213; 1.3 |
| One broken link between servers, three runs | 254 (130–318); 1.1 (0.9–2.5); **each missed in one run** | |

**Power losses.** Five servers on separate machines ran 597,000 operations of `write-rename` and `races` beside 143 moves. Three single servers and then all five lost power; there were also
a broken link, a pause, a delay, and a clock that was an hour ahead. Both histories are linearizable, the final tree is exact, and fsck is clean.

Before Linux 6.15, the kernel's minimum retransmission timeout cannot be lowered per socket, so a lost packet can cost 200 ms instead of 50.

## Bursts through mounts

24 servers, and 256 mounts on 64 client machines, all of 4 vCPUs. 20,000 clients make system calls: 2,000 background operations/s, and two bursts of 50,000 creates/s.
Each create writes 300 bytes to a data directory that is local to its machine. One run each, of release 0.3 without passthrough; times are in ms, of the first and the second burst.

| Workload | Client | Median write | Longest write | Writes above 300 ms |
| --- | --- | --- | --- | --- |
| `creates` in 1,000 directories | The library | 5.8, 5.2 | 123, 99 | 0 |
| | Mounts | 36, 26 | 363, 333 | 12 |
| | Mounts with `--polling off`; one false failover | 51, 28 | 1,443, 362 | 38,808 |
| `task-directories` | Mounts with `--polling off` | 220, 77 | 2,811, 2,144 | 139,507 |
| The same with `--burst-parents 256` | Mounts with `--polling off` | 59, 46 | 3,414, 2,666 | 17,159 |
| `flat-empty` | 1,024 mounts with `--polling off` | 807, 309 | 3,857, 2,913 | 241,941 |

No burst through mounts had relief; the median write between bursts was 10 to 13 ms. Such a create is three requests and two commits, and costs its host about 3 ms of CPU time.
These runs used a build that saved [one round trip or more](../docs/mount.md#performance) for a name in the directory where its path starts, so releases 0.2 and 0.3 may be slower.

## More than 64 servers

Each server adds 200 operations/s without skew, 100 clients and 500 files. Eight servers share a machine. One burst of `task-directories` is followed by a SIGKILL. Each value is one run.

| Servers | 64 | 384 |
| --- | --- | --- |
| Burst, creates/s | 5,000 | 50,000 |
| Server CPU per operation before the burst, µs | 419 | 384 |
| Median write between bursts, ms | 4.8 | 6.0 |
| Forwards per operation, from cold caches | 0.05 | 0.07 |
| Onset p99.9; longest write, ms | 43; 49 | 161; 265 |
| Longest write around the kill, ms | 39 | 86 |
| False failovers | 0 | 0 |

CPU per operation is high because nothing is batched at this load.
