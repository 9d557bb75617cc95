# What link records, handle tags, quota counters and capabilities cost

## Question

Release 0.4 replaces the entry hints, the trash, the quota scanner and the mount's contents path. Does the main job, or a mount, pay for that?

## Method

Three alternating runs of 0.3 (e38ad31) and of dcad5a3, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs. Cells are the median and range. The host took much CPU time in the second run of 0.3, which gave the upper end of most of its ranges.

    scripts/bench.sh task-directories hard-links single
    python3 tests/benchmarks/feature_benchmark.py task-directories:quota
    python3 tests/benchmarks/mount_benchmark.py build/release/bin/canopy --files 300 --mount-options passthrough=off

| Measure | 0.3 | New |
| --- | --- | --- |
| `task-directories`: onset p99.9, ms | 8.1 (7.5–10.3) | 8.1 (7.9–8.1) |
| The same: longest write, ms | 30 (21–35) | 12 (12–14) |
| The same: server CPU per operation, µs | 64.3 (62.6–65.5) | 65.8 (65.6–66.6) |
| The same under a quota: onset | 7.4 (7.1–22.3) | 9.5 (9.0–10.7) |
| The same under a quota: CPU | 61.3 (60.6–62.0) | 67.8 (66.5–68.1) |
| `hard-links`: onset | 25.6 (23.3–68.6) | 26.6 (25.3–30.7) |
| `hard-links`: CPU | 73.0 (70.5–74.3) | 74.6 (74.0–77.4) |
| Creates/s on one shard, one per message | 84,300 (77,000–102,700) | 92,600 (90,200–94,200) |
| Mount: `stat`, µs | 460 (410–486) | 561 (508–564) |
| Mount: create | 2,287 (2,277–2,928) | 2,448 (2,252–2,669) |
| Mount: read of 4 KiB | 33 (29–33) | 36 (33–37) |
| Mount: `tar -x`, per file | 5,814 (4,726–6,921) | 6,208 (5,670–6,991) |
| Mount: `cp -a` | 4,827 (3,959–5,570) | 5,368 (4,810–6,853) |
| Mount: `rsync -a` | 11,625 (10,221–12,105) | 11,345 (11,240–14,233) |
| Mount: `git status` | 1,256 (1,056–1,441) | 1,654 (1,172–2,215) |
| Mount: `rm -rf` | 1,768 (1,617–1,818) | 1,999 (1,661–2,058) |

## Result

- The bursts' CPU time rose by 2%, and `hard-links` stays within 10%.
- **A quota probably misses its limit of 10% on the onset:** 9.5 ms against 8.1 without one, where the simulator showed 2 to 6%. It adds 3% of CPU time. The two figures come from different scripts, so a direct comparison is still needed.
- **A `stat` on a mount is 22% slower,** and the ranges do not overlap. [No cause was found](mount-core-locality.md#what-remains). The other rows of the mount overlap, but most of their medians are 7 to 13% higher. A create is still two commits.
- Large reads and writes, moves, failovers and the bytes per file were not measured.

## The figures to hold, at 2b0d47e1

Three alternating runs of 0.3 (e38ad31) and of 2b0d47e1 on the same kind of machine, both with the newer `scripts/bench.sh`. Cells are the median and range.
**Only the first pair had no steal time.** The CPUs waited 193 and 54 s for the host in the other new runs, and 3 and 168 s in those of 0.3, so the medians favor 0.3.

| Measure | 0.3 | New | First pair: 0.3, new |
| --- | --- | --- | --- |
| `kill`: outage, ms | 35 (35–35) | 13 (13–21) | 35, 21 |
| `silence`: outage, ms | 104 (100–112) | 105 (100–106) | 100, 105 |
| `move-small`, ms | 45 (42–51) | 52 (41–54) | 42, 41 |
| `move-large`, 1,000 files/s | 475 (462–530) | 453 (371–537) | 530, 537 |
| The same: longest write, ms | 23 (20–43) | 33 (28–53) | 23, 28 |
| `one-directory`, 1,000 creates/s | 1,688 (1,669–1,969) | 1,457 (1,064–1,885) | 1,969, 1,885 |
| `rename-file`, 1,000 renames/s | 262 (219–269) | 229 (205–270) | 269, 270 |
| `steady`: median, ms | 0.89 (0.81–2.06) | 1.50 (1.29–2.21) | 0.81, 1.29 |
| The same: moves | 2 (0–6) | 2 (0–3) | 0, 3 |
| The same: moves after the first 2 s | 0 (0–3) | 0 (0–0) | 0, 0 |
| `task-directories`: onset p99.9, ms | 11.0 (8.1–33.8) | 8.1 (8.1–22.9) | 11.0, 8.1 |
| The same: longest write, ms | 24 (12–48) | 26 (13–42) | 24, 13 |
| The same: server CPU per operation, µs | 64 (61–67) | 67 (64–68) | 64, 67 |
| `flat-populated`: onset | 9.2 (8.8–15.6) | 27.9 (14.2–39.2) | 9.2, 27.9 |
| The same: longest write | 44 (25–49) | 57 (28–87) | 25, 87 |
| `write-rename`: onset | 12.2 (10.8–12.7) | 17.8 (11.6–45.3) | 10.8, 11.6 |
| The same: longest write | 26 (24–50) | 32 (21–98) | 50, 21 |

- **The median latency under an even load rose by about half.** A second series confirms it: 1.49 ms without steal time and 2.21 ms with it, against 1.01 to 1.06 ms in three runs of 0.3. The cause was not traced.
- **`flat-populated` misses the onset target of 15 ms,** at three times 0.3's. The second series did not repeat that: 8.8 and 13.4 ms, against 9.3 to 13.3 ms.
- **Three medians miss the limit of 10%:** `move-small` by taking 16% longer, `one-directory` and `rename-file` with 14% and 13% lower rates. The first pair is within 5% in each, so steal time may explain them.
- **`write-rename` misses the onset target,** 46% above 0.3 (8% in the first pair). The longest write of `move-large` rose by 40% (19%).
- No write of these bursts took over 100 ms. Server CPU per operation is over twice its target of 30 µs.
- `ancestor-rename` and `undivided-directory` were not compared. **The mount's comparison with MooseFS and ceph-fuse has no result:** all three runs reached a timeout of about 155 s, which covered all file systems and their setup.
  That was probably too short, since 0.3 alone took about 80 to 100 s, but the runs printed nothing, so a stall of the new mount is not excluded.

## With snapshots, several shards per server and adaptive batching

Commit 4c040fb9 against 0.3: median and range of three alternating runs of `scripts/bench.sh` on an idle 32-core machine. Times are in ms.

| Benchmark | 0.3 | New |
| --- | --- | --- |
| `task-directories`: onset; longest write | 8.1 (7.4–10.2); 17 (16–24) | 7.8 (7.5–11.5); 20 (17–24) |
| Its server CPU time per operation, µs | 63 (63–64) | 66 (65–68) |
| `hard-links`: onset; longest write; moves | 23 (21–25); 28 (27–29); 47 | 28 (28–34); 36 (35–40); 73 |
| `ancestor-rename`: onset; longest write | 10.2 (9.9–10.3); 13 (13–14) | 9.7 (8.6–13.4); 18 (13–23) |
| `steady`: median; moves, all in the first 2 s | 0.96 (0.91–1.00); 3 (0–6) | 1.05 (1.03–1.10); 10 (8–16) |
| `kill`; `silence` | 36 (33–37); 105 (102–106) | 17 (16–21); 102 (102–105) |
| `move-small`: duration | 39 (39–44) | 44 (44–49) |
| `one-directory`, 1,000 creates/s | 1,859 (1,796–1,881) | 1,748 (1,683–1,760) |
| `rename-file`, 1,000 renames/s | 280 (261–281) | 248 (244–252) |
| `single`, 1,000 creates/s | 93 (91–97) | 93 (89–94) |
| `full-load` with 2 million files: onset; longest write | 27 (27–29); 259 (253–284) | 32 (31–176); 158 (105–**1,295**) |
| `many-processes` at 33%: onset; longest write | 1,925 (909–8,716); 2,673 (1,280–9,955) | 144 (105–157); 188 (137–200) |

**936 processes at a third of the load now keep the promise,** although no run has relief. The worst run of 0.3 there had 55 s of steal time.
**One `full-load` run had a write of 1,295 ms,** 509 moves instead of about 190, no relief and no steal time. It is not traced. Nor are `rename-file` and `move-small`, which are 12% worse.

The mount's everyday work, three alternating runs against cb185a6e (median seconds, before → after): `tar -x` 5.3 → 4.2, tasks 7.5 → 5.3, `git clone` 5.5 → 4.8 and `rm -r` 3.9 → 3.0;
but `ls -lR` 1.6 → 1.9, `diff -r` 1.8 → 2.0 and imports 5.2 → 6.0. The new build's four servers had four shards each.

## The release candidate against 0.3

Three series, each on a new virtual machine with 32 AMD EPYC vCPUs, with three runs per build that alternated with 0.3 (e38ad31). Cells are the median and range, in ms unless stated. No replay had a wrong result or a failed operation.

| Build | Cases |
| --- | --- |
| 3146a9b7 | `scripts/bench.sh` |
| df0fd6d5 | Mounts (0.3 with `--passthrough off`), the idle cluster, 31 million files, features, snapshots, `memory` with one shard, and `move-small` again |
| 41e1c688 | `full-load` and `move-small` twice more per run, and `pipelined` |

| Burst | Onset: 0.3 | 0.4 | Longest write: 0.3 | 0.4 | Background p99.9: 0.3 | 0.4 | CPU µs: 0.3 | 0.4 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `task-directories` | 7.8 (7.1–9.5) | 9.0 (6.9–10.5) | 13.4 (10.6–15.4) | 15.3 (13.7–19.2) | 5.0 | 6.0 | 64 | 65 |
| `creates` | 7.2 (6.4–8.3) | 8.3 (6.9–10.6) | 13.9 (11.9–20) | 20 (19.8–22) | 4.9 | 6.0 | 68 | 70 |
| `populated-tree` | 5.9 (5.3–11.7) | 8.1 (6.1–8.8) | 27 (22–35) | 24 (24–32) | 9.7 | 10.2 | 67 | 68 |
| `flat-empty` | 7.7 (7.5–8.4) | 8.5 (7.7–11.7) | 16.0 (12.3–16.3) | 20 (12.6–29) | 5.0 | 5.5 | 67 | 70 |
| `flat-populated` | 8.6 (8.2–9.7) | 14.9 (8.2–43) | 39 (18.9–45) | 38 (28–52) | 8.7 | 8.1 | 68 | 71 |
| `flat-listed` | 21 (19.3–24) | 25 (22–30) | 32 (28–34) | 38 (28–43) | 6.4 | 9.0 | 67 | 70 |
| `write-rename` | 11.6 (10.6–12.4) | 11.6 (11.0–13.1) | 19.9 (19.8–22) | 26 (24–30) | 6.0 | 9.0 | 59 | 64 |
| `hard-links` | 23 (23–25) | 29 (28–32) | 32 (30–32) | 36 (34–38) | 8.6 | 10.9 | 72 | 75 |
| `ancestor-rename` | 10.4 (9.8–11.4) | 11.8 (11.3–15.9) | 13.7 (13.0–13.9) | 28 (27–30) | 5.1 | 6.8 | 67 | 68 |
| `overlapping` | 9.1 (9.0–10.1) | 8.6 (8.1–9.3) | 13.7 (13.4–22) | 13.2 (10.7–19.9) | 5.2 | 5.4 | 49 | 50 |
| `pulsing` | 8.4 (7.7–10.4) | 9.1 (8.8–10.4) | 26 (13.0–33) | 18.9 (11.8–25) | 4.6 | 5.2 | 67 | 69 |
| `purge` | 17.4 (7.7–19.2) | 6.2 (5.8–10.6) | 34 (22–34) | 17.7 (14.6–26) | 6.6 | 6.4 | 64 | 68 |
| `new-writers` | 8.1 (7.5–9.0) | 9.2 (9.2–9.7) | 13.9 (11.5–14.5) | 19.7 (18.7–22) | 4.6 | 7.9 | 64 | 67 |
| `deep-parents` | 11.7 (10.8–12.5) | 10.9 (9.9–13.1) | 24 (14.1–25) | 29 (15.1–33) | 6.2 | 8.3 | 64 | 67 |

| Measure | 0.3 | 0.4 | Ratio |
| --- | --- | --- | --- |
| `full-load`, nine runs: onset p99.9 | 39 (29–62) | 44 (29–62) | 1.12 |
| The same: longest write | 296 (255–357) | 171 (118–214) | 0.58 |
| The same: median write | 8.4 (6.6–14.3) | 11.1 (7.3–14.6) | 1.31 |
| The same: background p99.9 | 201 (159–248) | 72 (55–110) | 0.36 |
| The same: server CPU µs per operation | 43 (42–44) | 43 (43–44) | 1.02 |
| The same: steal time, s | 2 (0–17) | 9 (0–21) |  |
| `undivided-directory`: longest write | 1,314 (1,123–1,479) | 173 (169–219) | 0.13 |
| The same: relief | 1,950 (1,850–2,150) | 150 (150–200) | 0.08 |
| `many-processes`: onset p99.9 | 2,277 (2,261–2,900) | 114 (95–127) | 0.05 |
| The same: longest write | 3,177 (2,995–3,735) | 148 (147–153) | 0.05 |
| The same: median write | 385 (317–786) | 21 (21–22) | 0.05 |
| The same: packets per operation before the bursts | 4.5 | 3.7 (3.7–3.8) | 0.83 |
| 32 mounts, 10,000 creates/s: longest write | 4,390 (4,246–5,778) | 1,711 (1,668–1,746) | 0.39 |
| The same: median write | 1,647 (1,532–2,687) | 185 (127–192) | 0.11 |
| The same: the machine's CPU µs per call | 2,180 (2,121–2,381) | 1,332 (1,318–1,337) | 0.61 |
| 32 mounts, 5,000 creates/s: longest write | 3,108 (2,757–4,067) | 240 (228–957) | 0.08 |
| The same: median write | 647 (569–1,311) | 9.1 (8.3–38) | 0.01 |
| `move-small`, 10,000 files under 50,000 creates/s, twelve runs: duration | 45 (35–52) | 48 (42–75) | 1.07 |
| The same: longest write | 23 (15.8–29) | 28 (20–53) | 1.19 |
| `move-large`, 1,000,000 files under that load: duration | 1,959 (1,922–2,060) | 2,073 (2,054–2,107) | 1.06 |
| The same: longest write | 26 (17.3–45) | 19.0 (17.6–37) | 0.73 |
| `kill`, SIGKILL of a loaded owner: longest write | 38 (35–38) | 16 (15–17) | 0.42 |
| `silence`, SIGSTOP of a loaded owner: longest write | 107 (102–112) | 109 (107–112) | 1.02 |
| `steady`, an even load: median call | 1.04 (1.04–1.05) | 1.09 (1.04–1.13) | 1.05 |
| The same: moves in the first 2 s | 0 (0–19) | 9 (7–14) |  |
| The same: later moves | 0 | 0 |  |
| `single`: creates on one shard, one per message, 1,000/s | 102 (88–102) | 95 (90–95) | 0.93 |
| The same with one shard per server, 1,000/s | 99 (95–101) | 109 (107–110) | 1.10 |
| `pipelined`: creates on one shard, six runs, 1,000/s | 358 (311–385) | 303 (274–308) | 0.85 |
| The same with one shard per server, three runs, 1,000/s | 309 (306–367) | 321 (272–333) | 1.04 |
| `three-servers`: pipelined creates on all shards, 1,000/s | 431 (401–512) | 1,074 (927–1,161) | 2.49 |
| `one-directory`: creates, 16 servers, 1,000/s | 1,735 (1,668–1,769) | 1,680 (1,602–1,695) | 0.97 |
| `rename-file`: across shards, 16 servers, 1,000/s | 258 (255–268) | 250 (231–265) | 0.97 |
| `rename-directory`: the same, 1,000/s | 194 (184–198) | 183 (167–184) | 0.94 |
| `memory`: resident bytes per file and replica, 10 million files | 112 | 146 (146–147) | 1.30 |
| The same with one shard per server (0.3 from another series) | 112 | 114 | 1.02 |
| The same with 31 million files, one run | 103 | 103 | 1.00 |
| With those files: from a kill until the server has caught up, s | 7.6 (6.0–7.9) | 6.3 (5.9–6.3) | 0.83 |
| The same: longest write | 48 (38–110) | 29 (24–30) | 0.60 |
| Start of all three servers, s | 5.7 (5.4–7.3) | 5.7 (4.9–6.3) | 1.00 |
| Idle cluster: create, µs | 734 (653–775) | 388 (373–456) | 0.53 |
| Idle cluster: `stat`, µs | 304 (286–313) | 84 (76–107) | 0.28 |
| The same after a pause of 5 ms: create, µs | 1,001 (876–1,205) | 1,025 (857–1,061) | 1.02 |
| The same: `stat`, µs | 386 (336–418) | 380 (284–386) | 0.98 |
| Sealed tree, first pass: `ls -lR` | 481 (457–494) | 361 (331–411) | 0.75 |
| The same: `diff -r` | 349 (336–362) | 245 (221–254) | 0.70 |
| The same: 10 Python imports | 1,937 (1,843–2,259) | 1,895 (1,696–1,922) | 0.98 |
| Sealed tree, 2 s later: `ls -lR` | 430 (378–492) | 268 (222–280) | 0.62 |
| The same: `diff -r` | 232 (218–256) | 178 (163–190) | 0.77 |
| The same: 10 Python imports | 2,058 (1,854–2,108) | 1,878 (1,736–1,924) | 0.91 |
| Mount: `tar -x` | 7,739 (7,161–7,876) | 6,044 (5,993–6,398) | 0.78 |
| Mount: `ls -lR` on another mount | 2,695 (2,661–2,804) | 1,896 (1,868–1,914) | 0.70 |
| Mount: The same, repeated | 2,563 (2,531–2,762) | 1,847 (1,843–1,919) | 0.72 |
| Mount: `diff -r` on another mount | 2,844 (2,839–3,001) | 2,106 (2,015–2,238) | 0.74 |
| Mount: 10 Python imports | 7,818 (6,819–8,679) | 6,155 (5,836–6,308) | 0.79 |
| Mount: `git clone` | 8,081 (7,811–8,251) | 6,129 (6,030–6,191) | 0.76 |
| Mount: 3 `git status` | 3,121 (2,851–3,267) | 1,842 (1,811–2,044) | 0.59 |
| Mount: 320 tasks of five files, 1 process | 10,827 (9,730–10,827) | 5,959 (5,940–6,281) | 0.55 |
| Mount: The same, 16 processes | 1,857 (1,795–2,033) | 1,431 (1,418–1,600) | 0.77 |
| Mount: Write and sync 512 MiB | 1,231 (1,148–1,308) | 900 (766–1,700) | 0.73 |
| Mount: Read it on another mount | 747 (673–862) | 617 (578–675) | 0.83 |
| Mount: `rm -r` | 5,727 (5,682–6,067) | 2,928 (2,907–3,332) | 0.51 |

### Losses

- **With five shards per server, a file takes 30% more memory at 10 million files, and one shard's pipelined rate is 15% lower.** With one shard, the default on separate machines, both are within 4% of 0.3.
  The shards buy 2.5 times the rate of three servers. Whether the memory is a fixed cost per shard was not examined. A series without 0.3 had 203,000, 273,000 and 310,000 pipelined creates/s with one shard; the first run had much steal time.
- **`move-small` takes 7% longer over twelve runs,** but 17%, 4% and 10% in the three series, and its longest write is 20% longer. The cause is unknown. [Pacing](move-pacing.md) is a candidate, and protects slow links.
- **`steady` makes 7 to 14 moves in its first 2 s,** where 0.3 made 0, 0 and 19. None follows later. The cause, and whether it buys anything, are unknown.
- **On 16 servers, most bursts have a longer tail than in 0.3.** The onset of `hard-links` is 27% longer, with 72 moves against 42, and the longest write of `ancestor-rename` is twice as long. One run of `flat-populated` had an onset of 43 ms, with 74 moves instead of 12 and 32.
  Most workloads make more moves. Whether those cause the tail was not traced. Server CPU time is 1 to 8% higher.
- The loss of `rename-file` did not repeat: 3%.

### The full load

The write of 1,295 ms did not repeat in nine runs, which made 169 to 206 moves, so it remains unexplained. In each run the longest write was outside the bursts and the second before them, and the longest write of a burst took 43 to 100 ms.
The onset follows the steal time in both builds. Relief took 50 ms in five runs of 0.3 and 200 ms in one, and three had none. In 0.4 it took 50, 50, 550 and 750 ms, and five had none, each with 9 s or more of steal time; the three of 0.3 had 6 s or more.

### Not run

A restart with 94 million files per server, because the machine had less than 110 GB of free disk for both builds; bursts above one server's capacity, other than `undivided-directory`; bursts with a default ACL or a concurrent import; and the simulated bursts.
[Their last figures](earlier-figures.md) are of earlier releases.
