# Costs in the simulated replay

## Problem

A half-size series on separate machines costs about 4 core-hours a minute, so designs have to be compared in the simulator first. It charged 25 µs per received message and nothing for a send, and had no tail.
A prototype that charged each packet to the event loop gave 0.1 an onset of 47 ms, against 200 to 570 on machines.

## Models

All are 0.1 on 32 servers with 10,000 clients, 200,000 operations/s and `task-directories`; times in ms. The simulated rows up to the last use shortened workloads. The first has
one seed and a host per client; the others have four seeds and 504 processes on 42 machines, like the real series.

| Model | Median read | Write p99.9 between bursts | Onset, worst burst |
| --- | --- | --- | --- |
| **Machines** ([the trace](tail-latency.md)) | 7.3 to 8.6 | 55 to 70 | 228 to 256 |
| One FIFO queue per machine beside the loop, 9.7 µs per packet, 1 to 2 ms one way | 7.2 | 20 | 258 |
| Stalls on three kinds of machine, 7 µs per packet, 0.4 to 1.3 ms one way | 5.6 to 5.7 | 26 to 30 | 40 to 79 |
| 11 µs per packet, slower syncs, and a loop that costs 59 µs per operation instead of 31 | 6.5 to 7.0 | 34 to 38 | 62 to 172 |
| 12 µs per packet, and a fourth, slowest kind (kept) | 7.0 to 7.8 | 46 to 86 | 151 to 342 |

- The queue matters because it has no priorities: a handoff waits behind the burst's requests, which the event loop would have read last.
- The stalls' lengths come from the measured distribution of one-way delays. The cost of a packet, the loop's costs and the slowest kind were then **fitted** to the figures above, in three steps.
- Wrong guess: that the measured delays alone would give the tail. It comes from the two or three worst machines, which an average over the slow ones hides.
- Losses and long pauses are not modeled, because the trace found none that mattered.
- The receiver's queue is charged when a segment is sent, which saves one event per segment. A packet thus waits for the queue as it was about 1 ms before its arrival.

## Check on the real series' workloads

Three seeds against three runs: median, and range.

| `task-directories` | Machines | Simulator | Difference |
| --- | --- | --- | --- |
| Median read | 7.9 (7.3–8.6) | 7.3 (7.0–7.7) | −8% |
| Median write | 7.7 (7.3–8.6) | 7.8 (7.4–8.3) | +1% |
| Write p99.9 between bursts | 68 (55–70) | 59 (59–136) | −12% |
| Onset p99.9, worst burst | 240 (228–256) | 264 (121–352) | +10% |
| Onset p99.9 of nine bursts | 145 (120–256) | 121 (79–352) | −17% |
| Median write of nine bursts | 11.6 | 10.0 | −14% |
| Longest write | 342 (271–348) | 446 (259–1,011) | +31% |
| Background p99.9 | 148 (133–164) | 214 (91–354) | +45% |
| Forwards per operation | 0.0068 | 0.0068 | 0 |

`hard-links` was not used for the fit. Its one real run had an onset of 541 ms and a longest write of 726; the simulator gives 270, 379 and 2,507, and 588, 809 and 3,754.

So the medians of the scored figures are within 30%, the longest write is just outside, and the simulator's worst seeds are much worse than any real run. The likely cause is that a real tunnel batches more when it is behind,
while a simulated packet always costs the same; the slowest kind then passes only 37,000 packets/s. The simulator also has no congestion control, and so cannot show what Reno gains.

## Speed

A half-size run of 4 s with a host per client took 52 s of CPU time on a loaded machine. The profile is flat: the event heap had 12%, and the lookup of a socket 6%. The heap now holds indexes instead of functions;
that was not measured by itself. All hosts share one range catalog, and an idle socket allocates no queue, to fit a million connections in memory.
