# A burst's backlog of forwarded requests

## Problem

With 1,000 simulated servers, a burst's longest write took over a second ([scaling](scaling.md#offers-that-timed-out)). The inferred cause was that
the replies to the first owner's offers queue behind forwarded requests. `canopy_simulated_replay --timeline` confirms it. Half of the burst arrives through other shards,
because those clients' caches are still cold. One run each, in the 10 ms interval that ends at the given time after the onset:

| Step, 1,000 servers | Before | With both changes below |
| --- | --- | --- |
| Offers sent | 40 ms, behind 2,600 forwards | 20 ms |
| Split | 180 ms | 30 ms |
| Largest backlog | 30,200 requests at 220 ms | 6,900 at 50 ms |

The burst of 100,000 creates/s starts at 185,000 requests/s, five times what a server can receive. So each millisecond before the clients know of the split adds four to the longest write.

## Options

A run with 1,000 servers takes about 20 minutes, so the designs were compared on a small cluster with the same mechanism: 64 servers, 24,000 clients in 156 processes,
56,000 operations/s and the same burst. A temporary change cut a cold client's hints from 513 to 49 rows, so that about 40% of the requests were forwarded. A run takes 25 s.

| Design | Longest write of the burst in five seeds, ms |
| --- | --- |
| Before | 391, 482, 349, 476, 501 |
| A traffic class for forwarded requests | 293, 282, 264, 279, 360 |
| A split in the first survey | 293, 341, 300, 368, 395 |
| **Both** (kept) | 205, 218, 193, 210, 288 |

With 500 servers and unchanged hints, the traffic class alone gave 288 ms against 303 (one seed). Few requests are forwarded there.

- **The traffic class** costs one more connection per pair of servers: 2,000 instead of 1,000 of a server's 15,000. It needs no new ordering rule, because a forward
  already skipped output commit and so could overtake its handoff.
- **The first survey.** Wrong guess: that detection took 35 ms because it needs two windows of 512 accesses. The hot spot was found after 16 ms, but its plan was empty, and
  the next survey was 16 ms later. A small directory is divided only by a process that is 75% busy, which was measured over twice the hot window and so included the idle time before the onset.
  It is now measured over the hot window, or 16 ms if that is longer.
- **Not built: deferring forwards after receiving them** on one connection. It saves the descriptors, but the cost of receiving a message is the limit here.

With 1,000 servers and both changes, the longest write of two seeds took 258 and 214 ms, the p99.9 229 and 181 ms, and the median 7 ms. They ran before the rows in replies were prefix-compressed.
A third seed was stopped before its burst for lack of memory. Two other seeds at 19346ff gave 256 and 258 ms.

The same runs then killed one server and paused another. The longest write took 23 and 20 ms after the kill, and 177 and 448 ms after the pause. Those servers had only their share of the background, so few writes met
a fault. The 177 ms are less than the 400 ms that detecting a silence takes, so these values understate the outage.

## The real transport

`ConnectionSet` reads a class's connections in round-robin order, not its messages in order of arrival, so the simulator might have overstated the problem. In a temporary test, 996 `TlsNetwork`
peers on one machine sent 100,000 messages/s for 100 ms to a receiver that spent 25 µs on each. Another peer sent a shard message every 10 ms.

| Class of the load | Longest delay of a shard message in three alternating runs, ms |
| --- | --- |
| The same | 123, 192, 91 |
| Its own | 1.2, 1.3, 1.4 |

The class cannot help where the queue is in the network, as in the tunnels of the [separate machines](scaling.md#the-network-by-itself). Those runs were not repeated.

## Cost on one machine

16 servers, alternating runs; onset p99.9 in ms. The ranges overlap, and server CPU per operation was the same within 3 µs.

| | Before | After |
| --- | --- | --- |
| `creates@350000` | 52, 44, 56, 57, 48 | 40, 62, 87, 47, 44 |
| `task-directories` | 14, 14, 40 | 14, 20, 42 |

One more run of the new build, which had no counterpart and lost 25 s of CPU to the hypervisor, gave 58 and 47 ms, and a relief time of 450 ms for the first.

## What remains

- In the fifth seed above, the exporter also received much replication traffic after its split, and forwarded a third slower. It is probably a backup of an importer; the choice of importers avoids only the
  servers of its own backups.
- The exporter's client queue stops shrinking from 120 to 150 ms. That matches [paced batches](client-pacing.md), which leave after 100 ms for the server that was chosen before the push. Not verified.
- In a run with 32 servers and mostly new clients, the filter for tree walks delayed the offers by about 50 ms. The likely cause is that a location cache's first request does not count as a distinct client. Counting it [gained nothing](full-load-on-one-machine.md#cold-caches) with 64 servers.
