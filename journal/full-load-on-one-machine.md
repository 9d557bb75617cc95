# The full load on one machine

64 servers, 20,000 clients in 8 processes, 400,000 operations/s and bursts of 50,000 creates/s share 32 vCPUs. Unless stated, the figures are from the
[slower of two machines](commit-latency.md#on-a-quiet-host), in alternating runs. Its host's load changed between series, so only the cells of one table are comparable.

## Problem

`full-load` had longest writes of 422, 744 and 554 ms, and no relief.

Wrong guess: that the machine was saturated, and that only less CPU time per operation could help. It was 17 to 23% idle while 45 threads were runnable. The profile is flat, and no change below
lowers the CPU time much. The slowest calls had three causes:

- Nearly all of them belonged to one to three client processes, and to one hot shard.
- The hot shard's slow turns got 20 to 25% of a CPU, because the other servers preempted it.
- They started in the first 300 ms, when all 20,000 caches are cold and the background's hot project has yet to be split.

## Scheduling and the client's reads

| Change | Longest write, ms | Relief, ms | Kept |
| --- | --- | --- | --- |
| A client reads 256 KiB of a connection at a time, not 17 KiB | 820, 544 | none | yes |
| Each benchmark process has its own session | 397, 439 | none | yes |
| Both | 367, 591 | 550, none | |
| *Next series, with both and the compressed rows* | 232, 233, 173, 254 | none, 500, none, 150 | |
| Servers under `SCHED_BATCH` | 182, 128, 139, 174 | 150, 750, 350, 600 | yes, if they outnumber the CPUs |
| Also four CPUs per server | 351, 177, 131, 200 | 1,000, none, 300, none | no |
| Eight instead | 214, 107, 106, 197 | none, 100, 150, none | no |
| Clients under `SCHED_BATCH` too | 231, 149, 149, 183 | none, 100, 400, none | no |

- **Sessions.** Linux divides CPU time between sessions first. Each local server had one, and all client processes shared another, so a client had an eighth of a server's weight. That was a fault of
  the benchmark, not of the servers. It probably explains why more client processes made it worse: 3.4 s with twelve. With all changes up to the 6 ms below, ten processes were no better than eight on the large tree (608 to 758 ms).
- **Separate CPUs** for the old servers (23) and clients (8) gave 8,574 and 811 ms. The first collapse was not diagnosed.
- **The read size** has no gain that these runs can show. It stays because round-robin reads of 17 KiB drain a hot shard's connection no faster than an idle one's.
- **`SCHED_BATCH`** had [looked like 5%](commit-latency.md#each-change-by-itself) in the median, which hid its effect on the tail. With 16 servers it gained nothing in three runs each of four benchmarks.

| Sync interval; delay between turns, µs | Median write of the worst burst, ms | Longest write, ms | Server CPU µs |
| --- | --- | --- | --- |
| 3,840; 1,500 (before) | 13, 9.8, 9.3 | 279, 254, 163 | 38 |
| 2,800; 1,500 | 9.2, 9.6, 9.3 | 202, 278, 226 | 38 |
| 2,800; 1,000 | 8.8, 9.1, 8.7 | 231, 210, 167 | 41 |
| **3,840; 1,000** | 9.1, 8.7, 8.2 | 170, 222, 152 | 39 |
| 3,800; 2,000 | 10, 10, 10 | 237, 212, 197 | 36 |

In another series, delays of 700 and 450 µs gave 213 to 307 and 359 to 625 ms, against 157 to 279 with 1,000.

## Cold caches

A short run on 3.5 million entries makes the start worse: its map has 650 rows, and two shards are hot at once. On the small tree, a hot shard's replies had averaged up to 4 KB in that phase. Their hints cost it an estimated 25 µs per cold client.

| Change | Longest write, ms | Kept |
| --- | --- | --- |
| A client reads for 1.5 ms before it sends (before) | 1,169, 685, 485, 1,209 | |
| For 6 ms | 568, 505, 856, 506 | yes |
| For 20 ms | 645, 493, 532, 824 | no |
| *Next series: 6 ms, and [forwards on their own connection](forward-backlog.md)* | 425, 347, 559, 390 | |
| The entry shard returns the rows, and the client sends the request again | 449, 394, 464, 452 | no |
| **The entry shard sends the rows and forwards the request** | 354, 334, 338, 294 | yes |
| *Next series, with that* | 355, 360, 307, 314 | |
| A cache's first request counts as a distinct client for the filter of tree walks | 301, 399, 432, 291 | no |

Both designs at the entry shard also doubled the rows, to 1,025. The kept one sends them without a commit, so it must not reveal an export that a failover can still undo: that client's requests would be held
for good. `RegionHintTest` fails without that condition. **This start still misses 300 ms** on the slower machine.

**Prefix compression** of the rows was expected to be the main gain, and is not. On the small tree, two series gave 455, 293, 222, 588 and 281, 324, 315, 223 ms without it, and 585, 451, 401, 277 and 262, 188, 332, 236 ms with it.
It stays because a row takes an estimated quarter of the bytes, which allows the larger hint. Its effect on a real network was not measured.

In one profile the threads that prefault the heap took 21% of the machine for 150 ms, since the host backs new pages slowly. Running them at idle priority gained nothing. Without pushed hints the start took 214 to 253 ms against
188 to 332, which is too little to give up their gain in large clusters.

## A side effect in the balancer

The new hints changed the timing of `FirstSplitSeparatesLinkedInodes`, which then failed: in 15 of 60 seeds, against 4 before. Four hot slots were each just below an importer's quota. The first importers took only cold samples,
so a later one had to take two hot slots. Counting a slot above two thirds of the quota as a whole importer fixed that (0 of 60), but made `BurstKindTest` fail in 3 of 30 seeds. With the further rule that an importer takes
only one such slot, both pass in all 60. Neither test was changed.

## All changes

| Machine | Steal time per run, s | Longest write before, ms | After | Relief after, ms |
| --- | --- | --- | --- | --- |
| Faster | 0 to 4 | 169, 117, 162 | 81, 99, 101 | 50, 50, 50 |
| Faster, six more runs | 0 to 17 | | 73 to 133 | 50 to 150; **none** at 8 and 17 s |
| Slower, busy host | 12 to 62 | 4,556, 3,615, 1,636, 1,153 | **323, 362**, 219, 277 | **none** |
| Slower, four more runs | 7 to 19 | | **313, 373**, 270, 267 | **none** |

The final code was not run on the slower machine while its host was quiet. So the bound has no margin on a machine that loses CPU time. On the faster machine, the shorter delay between turns costs 3 µs of server CPU per operation, and `pipelined` and `single` stayed within their earlier ranges.
