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
| Longest write, ms | 23 | 22 | 37 | 22 | 23 | 43 |

No run had a false failover. So with [pings only on stalled links](failover-in-a-burst.md), the simulated cluster already met the bound, and gossip and map distribution were flat. With eight servers per machine (`--server-machines 125`), the longest write took 133 ms,
and the burst had no relief in its 0.7 s. The simulator charges nothing for a handshake.

## Routine splits

Each split by heat was broadcast, and their number grows with the cluster: 250 per second while 1,000 servers spread a new load.

| 256 servers | Urgent hints per server and second | Forwards per operation |
| --- | --- | --- |
| Each is broadcast | 66 | 0.081 |
| Gossip alone (the commit "Leave the routine splits of a large cluster to gossip") | 0 | 0.251 |
| The last shard collects them, and broadcasts every 50 ms (chosen, above 128 shards) | under 15 | 0.082 |

Wrong guess: that only the shards need these rows soon. Replies pass the broadcast rows on to the clients, and without that each client pays a forward per split. While the collector fails over, its hints are lost, which costs those forwards.
A burst's rows do not pass the collector. The tree now has √N subtrees instead of 64, which halves the packets of the overloaded exporter and its connections; that was not measured by itself.

## Connections between servers

Each server opened two connections to every other, 80 per second: a million handshakes, or 30 minutes of CPU time by calculation, in the cluster's first 12 s.

| Design | Why not |
| --- | --- |
| Open on first use only | New clients enter at any shard, so a burst of them makes its owner accept 900 handshakes, which take 0.8 s on one thread (computed) |
| Route through a grid of 64 neighbors | Two more hops for each such request, and a relay's failure loses requests that no loss notice names. Not built |
| Neighbors at once, the others on first use or at one peer per second (chosen) | The mesh is complete only after 8 minutes, so until then such a burst can still wait. It ends with 2 N connections, a fiftieth of those of 100,000 clients |

The neighbors are the entry shards, the children in both trees, and the peers that exchange load reports. Two further causes followed the lazy mesh or the cold clients. A link counted as stalled if only its connection for forwards was open,
so 100,000 pings in the first second opened the other one. And a client sent a notice route to each server that had forwarded a request, because the reply had come from another.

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
