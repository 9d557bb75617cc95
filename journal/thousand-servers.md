# Work per server in a cluster of 1,000

## The problem

No run with 1,000 real servers [had finished](fault-series.md#many-servers), and a review listed what might grow with the square of the cluster: the mesh, broadcasts, gossip, map distribution, the planner, and a client's connections.
Instead of guessing again, `canopy_simulated_replay --count-messages` now counts each type of message.

Each simulated server has its own `tunneled-quiet` machine and adds 1,000 operations/s, 100 clients, 500 files and one project. A burst of `task-directories` adds 100 creates/s per server after 3.1 s, and a server is killed
in it. The skew is 0.8, because at 0.99 the hottest directory of 1,000 servers would get about 50,000 requests/s. One run each, of 13 to 18 minutes and 17 to 20 GB at the full size.

| Per server and second, in second 2, while the load still spreads | 64 | 256 | 1,000 | After: 64 | 256 | 1,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Urgent hints | 17 | 66 | 245 | 15 | under 15 | 20 |
| Pings and their answers | 80 | 68 | 127 | 20 | 20 | 20 |
| Notice routes from clients | under 15 | 54 | 155 | under 15 | under 15 | under 15 |
| Gossip and its acknowledgements | 36 | 97 | 84 | 32 | 78 | 84 |
| Replication | 1,378 | 1,509 | 2,008 | 1,367 | 1,357 | 1,313 |
| Packets of forwarded requests | 106 | 103 | 273 | 104 | 103 | 268 |
| **In the second before the burst:** packets per operation | 5.7 | 6.2 | 7.1 | 5.5 | 6.0 | 6.7 |
| Event loop time per operation, µs | 103 | 105 | 115 | 100 | 102 | 107 |
| Longest write from the burst on, ms | 23 | 22 | 37 | 22 | 23 | 43 |

No run had a false failover. So with [pings only on stalled links](failover-in-a-burst.md), the simulated cluster already met the bound, and gossip and map distribution were flat. With eight servers per machine (`--server-machines 125`), the longest write took 133 ms,
and the burst had no relief in its 0.7 s. The simulator charges nothing for a handshake.

## Routine splits

Each split by heat was broadcast, and their number grows with the cluster: 250 per second while 1,000 servers spread a new load.

| 256 servers | Urgent hints per server and second | Forwards per operation |
| --- | --- | --- |
| Each is broadcast | 66 | 0.081 |
| Gossip alone (548b7c69) | 0 | 0.251 |
| The last shard collects them, and broadcasts every 50 ms (chosen, above 128 shards) | under 15 | 0.082 |

Wrong guess: that only the shards need these rows soon. Replies pass the broadcast rows on to the clients, and without that each client pays a forward per split. While the collector fails over, its hints are lost, which costs those forwards.
A burst's rows do not pass the collector. The tree now has subtrees of 32 shards instead of 16, which halves the packets of the overloaded exporter and its connections; that was not measured by itself.

## Connections between servers

Each server opened two connections to every other, 80 per second: a million handshakes, or 30 minutes of CPU time by calculation, in the cluster's first 12 s.

The first replacement opened about 200 neighbors at once, and any other link on its first use, or at one peer per second. I had rejected relays for their extra hop, and the simulator, whose handshakes are free, agreed.
It also showed two smaller causes. A link counted as stalled if only its connection for forwards was open, and a client sent a notice route to each server that had forwarded its request.

### The collapse on 125 machines

That design ran with eight servers on each machine of 8 vCPUs, and 100,000 clients whose load was to rise to 300,000 operations/s in 5 s. One run; the logs of two server machines and one controller were kept.

| Time | What the logs show |
| --- | --- |
| The two minutes before the load | The cluster was healthy after 7 s. Two machines, one with 48% steal, stayed overloaded, and 70% of the logged relays led to them. One still opened 500 connections per second. |
| 1 s of load | Acknowledgements took 13 to 25 ms on many machines, against a median of 2.5. Dozens of servers were marked as slow within half a second, and handed their shards over. |
| 2 to 27 s | Over 2,000 failovers, up to 170 per second, of which 1,313 were counted as false. Most requests timed out. |
| The end | A machine had 19,300 sockets: the whole mesh. |

The cause is an inference from that order. A new client's first request enters at a random shard, so 100,000 of them used as many unopened links at once. Each late handshake caused a ping and relays, which opened more links,
and each new primary needed links to all peers of its shard. One client machine also reported four wrong results. An operation that depends on one that timed out gives such a result, but the history was not kept.

| Change, above 128 servers | Bound |
| --- | --- |
| A server connects to the 32 servers on each side, and to every 32nd. Any other message passes one common neighbor | About 250 sockets per server |
| A link opens after 64 such messages | Four per second and server |
| The timeouts and intervals of pings are multiplied by N/128 | A broken link is found after up to 2.5 s instead of 0.36 (computed) |
| A connection attempt that has timed out is repeated after 1 to 8 s instead of 50 ms | A healed link is used that much later |
| Servers that are marked as slow | 16 instead of 125 |
| After 12 false failovers in 5 s, a server that still reports keeps its shards for 15 s | |

The first table predates these relays. With them, 256 simulated servers cost the same, and 1,000 take 110 µs and 6.9 packets per operation, with a longest write of 33 ms.
If the neighbor fails, its routes count as rerouted, so their requests get loss notices.
Nothing monitors the link behind a neighbor, so a route alternates between two neighbors every 250 ms, and a retransmission avoids a broken link.

300 real servers on one overloaded machine, with 20,000 new clients and 10,000 operations/s; one run each:

| | Open on first use | Through neighbors |
| --- | --- | --- |
| Descriptors per idle server | 429 | 209 |
| All packets limited to 117,000 per second: connection attempts during the run | 169,000 | 19,000 |
| The same: relays; TCP retransmissions | 29,000; 460,000 | 6,500; 169,000 |
| The same: operations without a result | 71,000 | 67,000 |

That limit is below what the load needs, so it shows only that an overload now adds less to itself. Neither build had the storm of failovers there, and the changes were not measured one by one.

## A client's connections

A client closed idle connections beyond 256, so three quarters of its requests were forwarded for good. It now keeps a quarter of its descriptor limit, which is 256 only under the usual soft limit of 1,024; the command and the mount raise theirs.
It still connects only after 16 forwards, about the cost of a handshake. At 10 operations/s that takes half an hour, and 100,000 clients then hold 2 GB per server. No run covers this: a benchmark's processes connect beforehand.

## The planner

`planner_benchmark`, in ms of an `-O1` build on a loaded machine, one run:

| Plan of 999 servers | Before | After | Change |
| --- | --- | --- | --- |
| Steady | 1.2 | 1.2 | |
| One server has no replica | 33 | 1.4 | The failure domains are sorted, so each shard stops at the first that is too full |
| A rack is replaced, and no server has space | 29 | 0.7 | The servers with space are listed once |
| A rack is replaced | 97 | 17 | Each candidate's cost is computed once. Still quadratic, but it occurs once |

The second and third recurred in every plan, and so delayed every failover meanwhile. The cubic pass that the review had named was not found.

## What remains

- Forwards are 0.2 per operation at 1,000 servers, against 0.08, and their replies carry 2.6 MB/s of hints per server. A client has sent only 30 requests by then, so this is a cold start; no long run shows the steady state.
- Every shard stores the whole range map, so gossip's bytes follow the cluster's rate of changes: 60 kB/s per server here.
- `PeerMonitor` now also holds a shard's disconnects. The balancer's queries stay apart: it needs the peer's load in the answer, and that answer must not wait for a commit, whereas `PeerMonitor` counts only messages that did.
