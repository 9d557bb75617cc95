# The split of a burst, on separate machines

## Question

Does [the early split](burst-split.md), with [the new reads](read-confirmation.md), keep every write under 300 ms on 64 separate servers? **No.** With default settings, all
nine runs at full size had longer writes. Two series ran, and both are here in full. Times are open loop, in ms. No run had a wrong or unknown result, and every final tree was exact (`ancestor-rename` has none).

"Over 300" counts writes; in parentheses are further ones that a recorded pause of their client's machine explains. Medians and the p99.9 are between bursts. Relief uses the relative threshold; "none" means that some burst had none.

## Half size: three candidates

32 servers, 42 client machines, 10,000 clients and 200,000 operations/s, with the full bursts. The build had the early split, Reno, no request pacer and 0.1's reads.
**Push** pushes a split's rows to all clients and weights servers by their commit latency. **No push** and **no weights** each omit one of those. Two alternating runs of `task-directories`:

| | 0.1 | Push | No push (kept) | No weights |
| --- | --- | --- | --- | --- |
| Onset p99.9 | 150, 132 | 143, 93 | 94, 75 | 89, 84 |
| Longest write | 242, 189 | 275, 153 | 152, 113 | 275, 137 |
| Relief | none, 850 | none, 2,500 | 1,350, 150 | 200, 500 |
| Write p99.9 | 71, 37 | 62, 41 | 55, 41 | 65, 53 |
| Forwards per operation | 0.006 | 0.022 | 0.029 | 0.008, 0.014 |
| CPU per operation, µs | 72 | 81 | 80 | 80 |

| One run each: onset; longest; over 300 | Push | No push |
| --- | --- | --- |
| `hard-links`, 4,000 writers, no ramp | 651; 1,198; 44,038 (138) | 408; 808; 6,468 (52) |
| `write-rename` | 385; 769; 3,905 (153) | 373; 779; 2,393 (94) |
| `task-directories`, new writers | 92; 201; 0 | |

The echo had a median of 1.8 and a p99.9 of 11. These machines were better than [the previous set](tail-latency.md), where 0.1's onset was 228 to 256.
The weights show no clear gain by themselves: they cost forwards and relief time, and the p99.9 differs by less than two runs do.

## Full size: a partial series

64 servers, 78 client machines, 20,000 clients and 400,000 operations/s; the build is that of "Split a directory at the first writes of a burst". This is not the whole series that was planned:
it has one echo, lacks seven workloads and the other variations, and compares `hard-links` once. The echo found five machines at three times the median, two of them servers. They were not replaced.
The rows are in the order of the runs.

| Workload | Build | Onset | Relief | Longest | Over 300 | Read | Write | p99.9 | Packets | CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `task-directories` | Echo | 53 | 0 | 132 | 0 | 2.6 | 2.6 | 39 | 2.95 | |
| | New | 169 | 250 | 400 | 58 (6) | 10.2 | 12.6 | 90 | 4.74 | 83 |
| | 0.1 | 651 | none | 941 | 4,276 (82) | 8.9 | 9.2 | 109 | 4.02 | 74 |
| | New | 377 | 800 | 507 | 361 (39) | 8.7 | 10.6 | 67 | 4.78 | 83 |
| | 0.1 | 442 | none | 1,115 | 1,021 (353) | 8.8 | 8.5 | 190 | 4.09 | 73 |
| | New | 434 | 1,250 | 543 | 3,338 (220) | 8.8 | 11.0 | 100 | 4.77 | 83 |
| | 0.1 | 255 | 1,800 | 577 | 83 (4) | 10.9 | 10.4 | 212 | 4.02 | 74 |
| | New, `relay_reads = false` | 508 | none | 1,089 | 2,757 (16) | 9.2 | 9.5 | 385 | 4.07 | 82 |
| | New, `read_lease_ms = 20` | 122 | 1,500 | 254 | 0 | 3.9 | 7.8 | 64 | 4.05 | 79 |
| `hard-links` | New | 778 | none | 923 | 36,600 (1,733) | 8.8 | 11.1 | 82 | 4.85 | 85 |
| | 0.1 | 741 | none | 1,014 | 51,053 (486) | 9.1 | 9.0 | 210 | 4.14 | 74 |
| `write-rename` | New | 623 | none | 999 | 16,062 (2,506) | 9.3 | 11.1 | 111 | 4.76 | 81 |
| `task-directories`, owner paused | New | 2,114 | none | 2,475 | 136,910 (1,719) | 10.6 | 12.7 | 492 | 4.72 | 82 |
| `ancestor-rename` | New | 815 | none | 1,257 | 47,714 (4,054) | 10.3 | 12.4 | 189 | 5.18 | 86 |
| `flat-listed` | New | 340 | none | 574 | 314 (60) | 9.2 | 11.2 | 110 | 4.89 | 84 |
| `hard-links`, 4,000 writers | New | 1,294 | none | 2,629 | 492,672 (3,934) | 15.2 | 19.6 | 1,556 | 4.83 | 86 |

The pause stopped the burst's owner for 3 s, from 30 ms after the burst began. Forwards per operation were 0.05 to 0.08 in every run of the new build, and 0.007 to 0.008 in 0.1's.

## What the traces show

- **The onset of `task-directories`** was 125 to 434 over nine bursts, with a median of 169. The worst burst of a run overlaps 0.1's range, so only the longest write, the relief and the p99.9 between bursts are better in every pair.
- The 377 ms burst had a third of its slowest writes' time on one server, and 27% in a primary's receive queue. In the 434 ms burst, the slowest mkdirs took 282 ms on average, mostly in the first 200 ms, and
  no machine had over 6%. Two thirds of that time was inside servers, with no incident. The trace cannot see forwards between servers, so a queue at the first owner is a guess.
- **`hard-links`, `write-rename` and `ancestor-rename` are not an onset problem.** The median write stays at 36 to 125 ms for the whole burst, no machine has over 9% of the tail, and a slow write ends a chain of 11 to 14 calls
  of its client. With 4,000 writers the chain has 60 calls. At half size, a link took 28 to 34 ms in such chains and a stat 24 to 26, for a writer that sends a call every 22 ms. A faster split cannot help; only shorter calls can.
- **The relay of reads shows no gain here.** The median read is 0.1's, while a write takes about 2 ms longer and the servers handle 17% more packets. The one run without it had 0.1's packets and a write of 9.5 ms.
  Its tail says nothing, because one server with many pauses held 64% of it. One run did not justify changing the default; three alternating runs should decide.
- **The lease** is the only setting that met the bound, in one run. It shortens the reads behind which a client's writes queue.
- **A pause during a split** cost 2.5 s, against a failure timeout of 0.4 s. A quarter of the tail was on one other server. It was not diagnosed.

## Wrong guess

That half size predicts full size. The kept candidate had no write over 152 ms there, and the load per server is higher at half size. But the full size has twice the clients that must learn of a split, had a slower echo, and
ran the read relay, which the half size did not. Which of these matters was not separated.
