# The tail without a burst

## Problem

On separate machines, 0.1's write p99.9 was 103 to 149 ms before any burst, where an echo had 25 ms in another run. The suspects were pauses of a primary, a
backup or a client machine, lost packets, syncs, checkpoints, moves and client pacing. Earlier runs had no aligned clocks and no figures per machine.

## How to trace a call

| Option | Verdict |
| --- | --- |
| Timestamps in requests and replies | Not built. Exact, but it changes the protocol, so it cannot trace 0.1 or the echo. |
| Only monitors on each machine | Not enough: a history does not say which server a call went to. |
| **Packet headers at both ends, matched to calls by time** (kept) | Works for any program. A forwarded request can be matched wrongly; such time appears as `forward or scheduling`, 3% of the total between bursts. |

The first version knew only pauses, gaps and slow steps, and left most of the slow calls' time unexplained on nine machines. Both ends now sample the same one in 32 segments, which gives each
machine's one-way delay per 20 ms. A run without any capture had an onset of 225 ms and a p99.9 of 56 ms, against 228 to 256 and 55 to 70 with it.

The kernel's TCP counters gave 13 segments per operation, and 10 for the echo, because they include the tunnel's own connections. Packets are now counted in the capture.

## Results

32 servers of 4 vCPUs, 504 client processes on 42 machines of 3, 10,000 clients, 200,000 operations/s, a million files, and three bursts of `task-directories`.
Three alternating runs; times in ms. Every result and every final tree was exact. Clocks drifted by up to 1.5 ms in the run that was inspected.

| | Echo | 0.1 | 0.1 with Reno |
| --- | --- | --- | --- |
| Median write between bursts | 2.1, 2.2, 2.1 | 8.6, 7.7, 7.3 | 8.0, 7.8, 7.5 |
| Write p99.9 between bursts | 30, 23, 22 | 70, 68, 55 | 51, 67, 95 |
| Onset p99.9, worst burst | 63, 36, 34 | 240, 228, 256 | 152, 201, 133 |
| Longest write | 159, 83, 107 | 348, 271, 342 | 301, 318, 238 |
| Writes over 300 ms | 0 | 18, 0, 17 (3 excused) | 1, 1, 0 |

**The tail belongs to a few slow primaries.** 5 to 12 of the 32 servers lost over 4% of their CPU time to their host, and 76 to 83% of the time of the slowest 0.1% of the writes
between bursts was spent there; 63 to 72% on just two. Which ones they were changed from run to run.

| Servers by steal time, two runs | Under 2% | 2 to 7% | Over 7% |
| --- | --- | --- | --- |
| Count | 17, 19 | 7, 7 | 8, 6 |
| One-way delay to a quiet machine: median; p99.9 | 0.9; 5.7 | 1.1 to 1.3; 8 to 12 | 1.7 to 2.2; 14 to 15 |
| Gaps of 5 ms without a packet, per second | 0.1 | 0.7 to 1.1 | 6 to 8 |
| Log operations over 3 ms, per second | 1 to 2 | 6 to 9 | 24 to 31 |

A call crosses its primary's packet path four times, and a slow write is a chain of three calls on average, because it waits for its client's earlier ones. So stalls of 5 to 20 ms add up to 60.
These servers were 34 to 43% idle, and the balancer gave them an ordinary share of the load. A call spent 7 to 10 ms in the slowest of them, against 3 in a quiet one.
A quiet server with two slow backups took 6 ms.

| Share of the slowest writes' time between bursts, 0.1 | % |
| --- | --- |
| Gaps and queues in the primary's packet path | 32 |
| In the server, with no incident: the commit, or the loop's queue | 22 |
| In transit, with no incident | 17 |
| Client pacing | 11 |
| Slow log operations | 5 |
| Forwards; the client machine's packet path | 3; 3 |
| Pauses of a CPU; a backup's packet path; slow turns; client scheduling | 2 each |
| Retransmissions | 0 |

The echo's tail is elsewhere: 69 to 86% of it is on client machines with over 4% of steal time. The slowest machines differ between sets, so the 103 to 149 ms of the full size were not reproduced,
and it is an inference that they had the same cause.

## Wrong guesses

- **Long pauses.** In 13 runs the longest pause of any CPU was 38 ms, and 19 ms on a server. The steal time comes in pieces under 3 ms.
- **Lost packets.** The three runs of 0.1 had 1,403 retransmissions in 30 million segments, and all but 19 were reported as duplicates. There were 7 timeouts, and no interface dropped a packet.
- **Checkpoints and moves** would show as slow turns, which are 2%.

## Two side results

- These kernels default to BBR. With Reno on Canopy's sockets, set by a preloaded library, the median onset of nine bursts was 113 ms instead of 145. Between bursts it changed nothing. That BBR's estimates of an
  idle link delay the handoff is a guess. On four servers with a tenth of the burst, Reno was worse: 69 and 113 ms against 50 and 67.
- The data directories were on a loop device. On the root disk, 0.1 had onsets of 146 and 137 ms and a p99.9 of 48 and 47. Those two runs did not alternate with the others.
