# A slow machine gets less than an even share

## Problem

In the [third series](where-the-time-goes.md), the hosts took a median of 13% of a server's CPU time, and 40 to 60% from one server in seven. A machine stayed slow for a whole run. The balancer levelled access rates,
so such a machine held up to 1.4 times the mean, and its packet queue set the tail of every burst. The controller hands a server's shards over only at 2.5 times the median latency and 10 ms more.

The simulator's default profile did not show this: its slowest machines use 70% of their packets for an even share. `tunneled-busy` raises that to nearly 90%.
All figures are **simulated** on that profile: 64 servers, 936 client processes, 400,000 operations/s, in ms.

## Design

A shard's accesses count times its **slowdown**, the ratio of its commit latency to the median peer's. Rate times latency is the number of outstanding requests, so this levels the queues. It is stable because shedding lowers the latency.

- **A mean over half a second, and the latest value.** A shard sheds by the smaller one, and counts as an importer by the larger one. With the mean alone in the reports, a rise of all latencies would make every shard look congested.
- **A millisecond is added to both sides,** so a slow disk on a fast network matters little.
- **A slot with most of the load** moves at a slowdown of 1.5. It may be what slows its owner, so it then stays for 10 s.

## Results

`task-directories`; onset p99.9 and longest write, as the median and worst trial.

| | Even shares | Weighted |
| --- | --- | --- |
| Slow owner, twelve trials: onset | 99/185 | 75/98 |
| The same: longest write | 164/278 | 106/165 |
| Any owner, prototype, two seeds of three trials: longest write | 294/332 and 159/171 | 99/109 and 116/117 |
| The same: mean latency of all calls | 13.6 and 12.2 | 11.1 and 10.8 |

Moving the dominant slot has no clear gain of its own: in the prototype, the worst write of `hard-links` fell from 426 to 259 with one seed, and rose from 196 to 637 with another.
That prototype also chose [slow importers](hot-inodes.md), and had no hold. The rule stays because nothing else relieves such a slot; it was not measured again.

On one machine, one run of `steady` made 14 moves, none of them after the first 2 s; earlier builds made 0 to 13. Nothing was run on separate machines.

## What failed

- **The lower quartile as the reference** made too many shards slow and left too few importers: onsets of 78 to 243 in four trials, against 59 to 67.
- The power 1.5 of the slowdown gained nothing (67 to 82).
- An earlier prototype of weights had helped in one of six pairs, on the default profile, where no machine is near saturation.
- Computing the median only every 50 ms made shards shed when all latencies rose together, because the replies to their offers did not refresh it.
