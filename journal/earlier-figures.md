# Figures of earlier builds that the manual dropped

The manual has only the figures of 0.4. These were not repeated for it, or were replaced. Times are in ms, on one 32-vCPU virtual machine unless stated.

## Release 0.2

Medians and ranges of three runs that alternated with 0.1. Bold marks a missed target of that time. [The CPU regression](cpu-regression.md) names the builds.

### Bursts of 50,000 creates/s

16 servers, 20,000 clients and 100,000 background operations/s. The targets are an onset p99.9 of 20 ms, relief in 50 ms, and no write above 100 ms.

| Benchmark | Onset p99.9 | Relief | Longest write | Median write | Server CPU µs per operation | 0.1: onset; longest write; CPU µs |
| --- | --- | --- | --- | --- | --- | --- |
| `task-directories` | 7.2 (7.0–7.4) | 0 | 21 (9.7–26) | 2.8 | 62 | 15; 23; 54 |
| `new-writers`: 4,000 writers that have sent nothing before | 9.0 (8.4–10) | 0 | 14 (13–23) | | | |
| `deep-parents`: 256 parents, 15 deep | 11 (11–17) | 0 | 18 (17–21) | | | |
| `write-rename` | 11 (11–11) | 0 | 21 (21–23) | 3.2 | 60 | 19; 34; 55 |
| `hard-links` | **24** (22–25) | 50 (0–50) | 28 (26–30) | 5.8 | 73 | 49; 52; 63 |
| `flat-populated` | 7.6 (6.9–8.5) | 0 | 34 (31–36) | 2.8 | 67 | 7.1; 46; 58 |

The other kinds were measured only in the simulator and on separate machines.

**A server needs 9 to 17% more CPU time per operation than in 0.1.** OpenSSL protects the TLS records, and a read does not wait for the commit
of unrelated writes, so fewer replies share a packet. In return, the median call under a steady load takes 1.0 instead of 1.8 ms.

### Bursts with optional features

The same load and targets, with one feature on `/`. Relief was 0 in every run.

| Workload | Feature | Onset p99.9 | Longest write | Median write | Server CPU µs per operation |
| --- | --- | --- | --- | --- | --- |
| `task-directories` | None | 10.6 (7.6–11.5) | 17 (14–28) | 2.7 | 64 |
| | A default ACL | 9.7 (8.1–10.9) | 35 (28–46) | 2.8 | 64 |
| | A quota | 10.0 (7.4–10.2) | 15 (15–21) | 2.8 | 60 |
| | A trash | 7.3 (7.3–9.5) | 28 (15–45) | 2.7 | 63 |
| | Concurrent imports, in a series whose onset without them is 6.9 | 15.4 (14.3–16.6) | 33 (24–38) | 3.0 | 67 |
| `purge` | None | 6.2 (5.6–6.7) | 27 (18–28) | 2.7 | 65 |
| | A trash | 17.3 (7.9–**20.5**) | 41 (33–44) | 2.8 | 69 |

### The full load on 64 servers

`FILE_COUNT=2000000 scripts/bench.sh full-load` adds those bursts to 400,000 operations/s, from 20,000 clients in 8 processes that all start with cold caches.
It uses nearly all 32 vCPUs, so the result depends on the host.

| Measure | Result | 0.1 | Target |
| --- | --- | --- | --- |
| Onset p99.9 | 33 (27–34) | 32 (28–37) | 100 |
| Relief | 50, 350, **none** | 50 | 1,000 |
| Longest write | 257 (175–263) | 85 (83–119) | 300 |
| Server CPU µs per operation | **42** (41–42) | 36 (36–37) | Two thirds of 0.1's |
| Steal time, s | 3 (0–5) | 0 (0–1) | |

`many-processes` spreads the clients over 936 processes, which batch nothing. The target is half of the full load, and the promise that no write exceeds 300 ms.
With `LOAD_PERCENT=25`, the longest write already takes **1,039 ms** (589–1,783).

### Bursts above one server's capacity

`creates@350000` is over three times one shard's rate with one request per message, and `hard-links@180000` also makes over 300,000 calls/s.
The target is relief in 250 ms, and the promise that no write exceeds 300 ms.

| Benchmark | Onset p99.9 | Relief | Longest write | Median write | 0.1: onset; relief; longest write |
| --- | --- | --- | --- | --- | --- |
| `creates@350000` | 14 (13–16) | 0 | 70 (65–72) | 3.4 | 30; 50; 47 |
| `hard-links@180000` | 155 (130–156) | **none** | 250 (227–261) | 14 | 125; none in two runs; 186 |

Most writes of `hard-links` span two shards and take two commits, so their median exceeds the 10 ms that define relief.

### Moves, failures and peak rates

Unless a target is given, it is to stay within 10% of 0.1.

| Benchmark | Measure | Result | 0.1 |
| --- | --- | --- | --- |
| `move-small`: 10,000 files under 50,000 creates/s | duration | 39 (39–44) | 41 |
| | longest write | **28** (21–29) | 22 (19–30) |
| `move-large`: 1,000,000 files under that load | files/s | 572,000 (568,000–576,000) | 594,000 |
| | longest write | **28** (26–38) | 22 (21–31) |
| `kill`: SIGKILL of a loaded owner | longest write; target 50 | 35 (33–37) | 39 |
| `silence`: SIGSTOP of a loaded owner | longest write; target 150 | 107 (106–110) | 437 |
| `single`: one shard, one request per message | creates/s | **93,000** (88,000–104,000) | 112,000 |
| `pipelined`: one shard | creates/s | 352,000 (336,000–372,000) | 390,000 |
| `one-directory`: 16 servers | creates/s | 1,540,000 (1,520,000–1,600,000) | 1,620,000 |
| `rename-file`: across shards | renames/s | **257,000** (241,000–265,000) | 288,000 |
| `rename-directory`: across shards | renames/s | **185,000** (184,000–195,000) | 213,000 |
| `memory`: 10 million files, process overhead included | resident bytes per file and replica | 112 (one run, with 2 loading processes) | 108, in another series |
| `steady`: even load | moves after the first 2 s | 0 | 0 |
| | median call | 1.0 (1.0–1.1) | 1.8 |
| | p99.9, the first 2 s included | 4.5 (4.0–7.2) | 6.6 |

### Bursts from 20,000 hosts, simulated

One simulated run each, on 64 servers at 400,000 operations/s, with 50 to 100 µs one way and no earlier burst in the project:

```sh
canopy bench generate KIND w --rate 400000 --ramp-seconds 1 --warmup-seconds 1.5 --bursts 1 --burst-seconds 1
canopy_simulated_replay w --servers 64 --profile data-center
```

The target is an onset p99.9 of 3 ms and half of 0.1's. Only `populated-tree` meets both.

| Kind | Onset p99.9 | Longest write | 0.1: onset; longest write |
| --- | --- | --- | --- |
| `task-directories` | **3.3** | 5.7 | 6.3; 8.8 |
| `hard-links` | **8.0** | 9.3 | 18; 20 |
| `write-rename` | **4.7** | 7.1 | 10; 21 |
| `flat-empty` | **3.6** | 5.8 | 4.4; 6.6 |
| `ancestor-rename` | **6.5** | 7.9 | 6.2; 7.7 |
| `new-writers` | **4.4** | 6.9 | 41; 54 |
| `deep-parents` | **4.9** | 6.9 | 7.3; 9.7 |
| `flat-listed` | **5.0** | 7.5 | 6.0; 16 |
| `flat-populated` | **3.4** | 4.4 | 3.5; 4.6 |
| `populated-tree` | 2.6 | 3.7 | 7.1; 27 |
| `purge` | **2.8** | 7.4 | 2.9; 9.1 |
| `pulsing` | **3.8** | 5.6 | 9.6; 13 |

## Each operation in release 0.1

One run on 8 servers.

The median of 201 calls or of 5 commands. From the fourth row on, the parent is a directory of N entries, which
the balancer has spread over the servers.

| Operation | Library, N = 500,000 | N = 5,000,000 | Command, N = 500,000 | N = 5,000,000 |
| --- | --- | --- | --- | --- |
| create at depth 30 | 0.86 | 0.69 | 32 | 25 |
| stat at depth 30 | 0.33 | 0.26 | 26 | 20 |
| list 10 entries | 0.35 | 0.26 | 26 | 21 |
| create | 1.44 | 0.85 | 29 | 27 |
| stat | 0.47 | 0.32 | 31 | 24 |
| stat of the directory | 1.09 | 0.72 | 31 | 20 |
| set xattr | 1.20 | 0.92 | 32 | 23 |
| get xattr | 0.52 | 0.46 | 34 | 20 |
| rename | 2.22 | 1.75 | 30 | 24 |
| link | 2.13 | 1.66 | 36 | 29 |
| unlink of a second link | 2.19 | 1.79 | 35 | 29 |
| unlink | 1.33 | 0.94 | 32 | 24 |
| mkdir | 1.18 | 0.99 | 32 | 24 |
| rename of a directory | 2.37 | 1.81 | 37 | 31 |
| rmdir | 2.16 | 2.07 | 34 | 28 |

A read takes one round trip, a write one commit, and a write on two shards two commits. Most of a command's time
is the start of its process, so give one command many paths.

### Bulk operations

One call or command each. The library has no recursive operations; its first three rows use `execute_batch`.

| Operation | Library, N = 500,000 | N = 5,000,000 | Command, N = 500,000 | N = 5,000,000 |
| --- | --- | --- | --- | --- |
| create of N/1000 paths at once | 5.06 | 17 | 34 | 67 |
| stat of N/1000 paths at once | 3.31 | 12 | 40 | 79 |
| rm of N/1000 paths at once | 4.06 | 15 | 38 | 63 |
| list N entries | 375 | 3,332 | 554 | 4,521 |
| list N entries with attributes | 599 | 5,762 | 1,285 | 9,844 |
| list N entries as JSON |  |  | 1,486 | 13,204 |
| find, N entries of one directory |  |  | 297 | 2,046 |
| find, N/5 files, 10 per directory |  |  | 302 | 1,809 |
| rm -r, N/5 files, 10 per directory |  |  | 1,103 | 9,056 |
| rm -r, N entries of one directory |  |  | 3,178 | 25,102 |

`ls` sorts, and so holds the whole directory in memory. `find` streams its output in no particular order.
`rm -r` keeps at most 1,024 requests outstanding, so that it does not delay other clients.

## A server at full size

Each server holds at least 94 million files over its three replicas. Benchmarks defines the measures.
Cells are the range of up to three runs of release 0.1; a single value is one run.

Three servers and their clients on one 32-core virtual machine with one disk, under 50,000 creates/s:

| measure | nearly empty | full, during a checkpoint |
| --- | --- | --- |
| Resident memory | | 8.6 GiB |
| Move of 10,000 files; its longest write | 32–39 ms; 16–20 ms | 34–54 ms; 15–32 ms (six runs) |
| Longest write when the owner is killed; goes silent | 53 ms; 444 ms | 58 ms; 450 ms |
| Peak creates/s on one shard, one per message | 89,000–111,000 | 71,000–95,000 |
| The same, pipelined | 313,000–465,000 | 249,000–325,000 |
| From a kill until the server has caught up | 1.3 s | 22 s; 23–24 s with release 0.2 |

Five of the six moves met the target of 50 ms with no write above 30 ms. A move takes about 3 ms longer per 100,000 retry records on the
exporting shard, whose scan delays requests by 2 ms at a time. With 170,000 to 430,000 of them, the median move **misses** the target at 54 ms.

Four 8-core virtual machines with a tunneled network (3 ms round trip), under 20,000 creates/s:

| measure | result |
| --- | --- |
| From a kill until the server has caught up, with an empty page cache (seven runs) | 22–30 s |
| The longest write in those runs | 97–554 ms |
| Restart of all servers at once, without load | 40 s |
| Rebuilding the three replicas of a lost server elsewhere; the longest write meanwhile | 89 s; 134 ms |
| Copying all three back to it | 76 s |

## Long runs

`scripts/soak.sh 38` with release 0.1 on an 8-core machine ran 89 rounds with over 660 faults. Every round was linearizable and passed
fsck. Each round removes its tree, so growth would be a leak. Cells are the maximum of the samples between rounds; sizes
are those of the largest server, and counts are sums over the six shards.

| minutes | resident MiB | heap in use, MiB | log MiB | retry records | grants | range map rows |
| --- | --- | --- | --- | --- | --- | --- |
| 0–5 | 102 | 42 | 288 | 50,224 | 172 | 1,684 |
| 5–10 | 139 | 48 | 289 | 94,738 | 79 | 1,728 |
| 10–15 | 191 | 58 | 291 | 107,255 | 99 | 1,983 |
| 15–20 | 199 | 63 | 293 | 120,249 | 140 | 1,766 |
| 20–25 | 207 | 78 | 296 | 115,637 | 163 | 1,611 |
| 25–30 | 226 | 81 | 297 | 112,639 | 192 | 1,596 |
| 30–35 | 222 | 57 | 298 | 111,061 | 102 | 1,962 |
| 35–37 | 216 | 59 | 298 | 107,561 | 118 | 1,448 |

## Shards per server, in an earlier build of 0.4

`canopy bench peak create --depth 4096` on one 32-core virtual machine, clients included; the median and range of three alternating runs:

| servers × shards each | creates/s | server CPU per create | limit |
| --- | --- | --- | --- |
| 3 × 1 | 359,000 (350,000–413,000) | 12–14 µs | The event loops |
| 3 × 5, the default there | 991,000 (876,000–1,038,000) | 14–16 µs | The event loops, which still copy, encrypt and log every byte |
| 15 × 1 | 1,181,000 (1,099,000–1,264,000) | 16 µs | Near that of the machine: 75 to 86% of its cores are busy |

This **misses** the target of 2,000,000 on three servers. At 15 µs per create, the servers alone would need 30 cores for it.
