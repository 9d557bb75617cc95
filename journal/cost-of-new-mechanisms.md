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
