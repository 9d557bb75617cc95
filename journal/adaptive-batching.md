# Batching that follows the load

Figures are from a 32-vCPU virtual machine that ran nothing else, with under 1 s of steal time per second. Times are in ms. **A row with one figure is one run.**
A further series lost half of its CPU time to the host, and was discarded. Nothing here ran on separate machines.

## Problem

With 64 servers and 936 client processes on one machine, a third of the full load stalled writes for 2 to 3 s. The machine needed 230 µs per operation, of which the clients took 60%.
The profile is flat: the kernel has 55%, and no function of Canopy has over 1.2% of a client. A process with 140 operations/s wakes twice for each, with cold caches. Only fewer wakeups help.

## Design

`CpuPressureMeter` reads the runnable threads from `/proc/loadavg` at most every 20 ms. From two to four of them per CPU, an event loop raises the interval between its turns to a limit that its process names:

| Process | Condition | The limit is the least of |
| --- | --- | --- |
| Server | A shard has held three replies in the last 20 ms | The time in which eight inputs arrive, twice `sync_interval_us`, and 4 ms |
| Client | A request is outstanding | The time in which it submits eight requests, half of the last reply's latency, and 20 ms. None below 2 ms |

So a hot shard, a busy client process and a lone sequential one are not delayed. A mount drives its loop itself, and is not delayed either.

Not built: the loop's own scheduling delay as the signal. The scheduler favors a thread that mostly sleeps, so the clients were only 0.1 ms late while the servers starved.

## 936 processes, a third of the load

`task-directories` with 50,000 files, 132,000 operations/s and one burst of 16,500 creates/s. In these runs the pressure rose from one to two threads per CPU, and clients had no limit of eight requests.

| | Median read before the burst | Onset p99.9 | Longest write | Server; client CPU, µs per operation |
| --- | --- | --- | --- | --- |
| No adaptation (the second run is from another machine) | 78, 46 | 2,327, 1,466 | 3,051, 1,991 | 116; 138 |
| Server turns always 3 ms apart (that other machine) | 9 | 510 | 724 | 101; 115 |
| Servers adapt, from eight replies | 130 | 1,958 | 2,387 | 111; 149 |
| From three replies | 67 | 2,130 | 2,406 | 109; 139 |
| And clients, by a third of the latency, at most 10 ms | 15 | 264 | 330 | 106; 120 |
| The same, and servers without `SCHED_BATCH` | 12 | 211 | 252 | 109; 115 |
| The same, and the clients at nice 10 instead | 11 | 127 | 190 | 111; 116 |
| **Clients by half of the latency, at most 20 ms;** pressure from half a thread per CPU | 13 | 154 | 185 | 102; 110 |
| Servers adapt, and clients run under `SCHED_BATCH` instead | 8 | 200 | 312 | 105; 106 |

Wrong guess: that the servers' batching would suffice. It saves 5% and changes nothing, because each reply still wakes a client that preempts its server.
The priorities of the benchmark's processes were left alone, because they are not part of the product. Such a run sends 3.5 TCP segments per operation instead of 3.9 to 4.8, of which 1.1 are bare acknowledgements.

## What it cost at the full load

64 servers, 8 client processes, 400,000 operations/s and one burst; three runs each, with the same early thresholds.

| | Median write in the burst | Onset p99.9 | Relief | Server; client CPU in the burst, µs |
| --- | --- | --- | --- | --- |
| No adaptation | 8.3, 7.0, 7.2 | 49, 46, 54 | 100, 50, 50 | 39 to 41; 16 |
| Servers adapt | 9.0, 8.0, 7.7 | 49, 40, 37 | 250, 50, 50 | 36 to 38; 16 |
| And clients | 10.4, 9.9, 8.6 | 39, 50, 37 | none, 800, 50 | 37 to 38; 13 |

That is why the pressure now starts at two threads per CPU, and why a client also stops at eight requests. This load has 40 to 90 runnable threads, and the burst of 936 processes has 130 to 680.
**The final thresholds were derived from these runs, and were not measured themselves.**

## Attempts at a cheaper turn

`steady`, 16 servers, against 87 and 77 µs per operation before and after the series. Pairs ran at the same time on a busy machine, and agree within about 5%.

| Attempt | Result | Kept |
| --- | --- | --- |
| Replication input gets its own turn only with 24 readable clients | 79 µs; pairs: −4, 0, +3, +10% | no |
| libssl keeps its record buffers | 74 µs; pairs: −8, −2, −1, +1%. It costs 34 KiB per connection | no |
| Log writes through AIO, without polling | 76 µs, and the machine's total did not fall | no |
| The slower backup gets entries every 4 ms | 77 µs, and a median write of 2.4 instead of 2.1 | no |
| `MSG_PEEK` until the turn has sent, so that `recv` triggers no acknowledgement | 0.1 fewer bare acknowledgements per operation. Leaving the bytes for longer stalled a bulk load | no |
| Clients turn `TCP_QUICKACK` off before each send | 0.1 fewer. It would add 40 ms to the servers' round-trip samples | no |

Sends are 26% of a server's time there, and log writes 14%. 30 µs per operation still needs [turns 2 ms apart](sync-pacing.md), which only an overloaded host now gets.
