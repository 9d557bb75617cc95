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
