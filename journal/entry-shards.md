# Entry shards

## Problem

On separate machines, [no client machine got a reply](where-the-time-goes.md) for the first 35 to 290 ms of a burst.

All figures here are **simulated**: 64 `tunneled` servers, 936 client processes on 78 machines, 400,000 operations/s, and `--slow-owner`. They are the median and the worst of the trials, in ms,
over the first 300 to 500 ms of the burst. Nothing was run on separate machines.

The timeline of a trial with a first reply after 158 ms showed the cause. The owner passes 37,000 packets/s, of which its background takes two thirds, and the burst brings 77,000.
It detected the burst after 11 ms, when its queue already held 22 ms. Its hints waited in that queue, so the clients sent it 43 ms of the burst, and the queue grew to 73 ms.
The split then passed the queue three more times: the log entry out, its acknowledgement in, and the handoffs out.

So a stall of q ms at the start delays the clients' knowledge by about 4q, and the queue reaches 1.7 times that. Faster detection cannot help, since the first request already waits for q.

## Design

No client can see a burst, but each of its requests is that client's first write to the owner for a while. Such a write goes to one of 32 fixed shards, which forward in batches
and learn of the split in one hop. The number is fixed because 1,000 entry shards would each forward a single request.

- **Only on a slow network.** The kernel's minimum round trip of the connection decides. The latency of replies would also rise on a saturated machine, where forwards make matters worse.
- **By shard, not by directory,** as an earlier prototype had it. A busy client then never uses an entry shard, and no path is hashed.
- **A pushed range is exempt.** Otherwise a burst into many directories would keep its extra hop.
- **A timeout of 150 ms.** The first version made a write wait 324 ms for the failover of an idle entry shard, which its test found.

Three more changes followed the tail:

- **A renamed ancestor.** The writes below the new name waited for the rename's lock on one shard. The heat policy then moved their mispredicted range, each importer fetched grants only to correct the anchors,
  and the placement was pushed three times. Every shard now keeps an announced placement for a second, and corrects such an anchor at once, at the entry shard too.
- **Replies return through the entry shard** above 2,000 a second. With `ancestor-rename`, that gave 108/227 instead of 196/279. It changed nothing for `hard-links`.
- **Headroom.** The tail was then a slow machine whose shard had twice the mean rate, which the heat policy tolerated. A slow shard is now hot at 1.4 times the mean, and any shard on a slow network at 1.5 times.
  The mean commit latency decays over 128 turns; with 1,024 it was still rising after 1.5 s of load.

## Results

Onset p99.9. `task-directories` has twelve trials from four seeds, and the others six from two. Differences below a third are noise. All but the last column have the ratio 2 on a slow network.

| Workload | Without entry shards | With them | With the ratio 1.5 |
| --- | --- | --- | --- |
| `task-directories` | 85/381 | 80/139 | 65/81; on a later build 67/259 |
| Its longest write, worst trial | 474 | 229 | 143; 391 |
| `hard-links` | 239/365 | 121/227 | 123/130 (later build) |
| `ancestor-rename`; the first also without the early correction | 373/477 | 118/299 | 140/184 (later build) |
| `write-rename` | | 91/113 | |
| `overlapping` | | 100/175 | |
| New writers | | 71/87 | |
| 256 parents | | 67/74 | |
| Depth 15 | | 70/96 | |
| `purge` | | 66/72 | |
| `pulsing` | | 51/59 | |

**The cost is 7% more packets** (4.11 instead of 3.85 per operation), because 7% of the background's operations are first writes, and a hop for each of those.
An earlier series, with more packets for reads, gave `task-directories` 152/305 without entry shards and 71/108 with them. The shorter mean alone then gave 69/134, and with the rule for slow shards 69/83.

## Each mechanism disabled

Six trials each, with entry shards. Every mechanism had a gain, so none was deleted. Where the onset is within the noise, the last column shows it.

| Disabled | Workload | Onset | With it | Other effect |
| --- | --- | --- | --- | --- |
| Pushes | `task-directories` | 68/93 | 66/139 | Median write 10.4 instead of 8.7; 2.2 times the forwards |
| | `ancestor-rename` | 721/991 | 118/299 | |
| Recent rows in replies | `task-directories` | 106/139 | 66/139 | 2.6 times the forwards |
| The broadcast of moves by heat | `task-directories` | 84/108 | 66/139 | 2.6 times the forwards |
| Rows from the first shard to a cold client | New writers | 65/107 | 71/87 | Longest write 164/348 instead of 115/211 |
| Grants with the first handoff | `task-directories` | 82/131 | 66/139 | First reply 60 instead of 40 |
| The early correction | `ancestor-rename` | 240/578 | 118/299 | |
| Importers of their own for linked inodes | `hard-links` | 264/430 | 121/227 | |
| Moves by burst | `task-directories` | 134/260 | 66/139 | |
| Moves by heat | `task-directories` | 3,555/5,308 | 66/139 | |

Not disabled: gossip, moves by size, merge and capacity, which serve no onset, and the forecast, which no workload triggers, since each makes its directories beforehand. For that reason the forecast was not made durable either.

## What failed

- With 8 entry shards and all replies above the limit relayed, the onset was 112/212, and with 16 it was 80/120. Clients prefer the same fast shards, which then queue. 63 gave 66/84.
- Relaying every reply for another entry server above the limit also caught the reads that a backup answers. `ancestor-rename` rose to 332/389.
- Wrong guess: that entry shards would make the push of rows needless. They do for the onset, but the push ends their use.

## What remains

- The trial with 259 ms had the background's hottest directory on a machine that could not serve it. Its shard exported nothing, probably because the heat policy keeps a small, often listed directory whole and moves no range
  with over 60% of a shard's load. The controller then marked the server as slow. A slow shard should move such a range to a fast one.
- A rename of a burst's ancestor passes its shard's queue five times, and reads below the new name still go there directly until the push.
- A read that starts a burst, as in `purge`, uses no entry shard.
- One machine has no slow network, and gains nothing. Three runs alternated with 0.3, before the ratio 1.5: `hard-links` had onsets of 23 to 29 ms against 23 to 24, and `steady` 0 to 5 moves against 5 to 8.
  `full-load` with 2 million files had onsets of 40, 43 and 81 against 42, 30 and 47, longest writes of 283 to 366 against 267 to 322, and no relief in the third run of both, on a busier host.
  Its background p99.9 of about 200 ms suggests that the longest writes belong to the cold start; they were not traced.

## Can they cost nothing?

On separate machines they cost [six to ten times the forwards](where-the-time-goes.md), because steady writers also make first writes. No variant avoids that and keeps the protection, since a client cannot tell the two apart.
Twelve trials of `task-directories` on [`tunneled-busy`](slow-machines.md) with a slow owner, with each hint path disabled in turn; median and worst trial:

| Disabled | Onset p99.9 | Longest write | First reply | Median write | Forwards per operation |
| --- | --- | --- | --- | --- | --- |
| Nothing | 75/98 | 106/165 | 33 | 11.5 | 0.078 |
| Entry shards | 110/401 | 153/446 | 85 | 14.0 | 0.013 |
| The push of rows | 69/76 | 109/126 | 27 | 13.3 | 0.184 |
| Recent rows in replies | 109/133 | 166/205 | 38 | 12.5 | 0.189 |
| The broadcast of moves by heat | 221/334 | 362/439 | 74 | 15.4 | 0.162 |
| Rows from the first shard to a cold client | 2,310/2,425 | 2,396/2,518 | 36 | 844 | 0.076 |

All stay. The push shortens no tail here, but it ends the use of entry shards. The last row is a backlog from the cold start. Announcing a placement after many mispredictions changed nothing in `ancestor-rename`; it serves
symlinks and earlier renames, which no workload has. The reasons to move were not disabled again.

- **Deleting entry shards** saves 6% of the packets, and nothing in the mean latency of all calls (11.0 and 11.0 against 11.1 and 10.8, with any owner). With an owner that had been slow for 500 ms, four of eight trials had onsets of 377 to 1,057, against at most 86.
  One series had a first reply after 316 ms, as on real machines.
- **Only for an owner that answers reads 1.3 times slower than the mean:** 0.024 forwards, but a first reply after 77 ms instead of 38, and onsets of 71 to 122 instead of 61 to 86 (four trials). The likely cause is that a slow machine sheds load until it looks normal.
- **Not built: exempting the subtrees with steady writes.** It would be free in the benchmarks, whose bursts are beside those subtrees, and would protect no burst inside one.
- **Not built: a durable forecast.** It acts at a job's `mkdir`, and every workload makes its directories beforehand, so no gain could be shown.
