# Separate machines: 64 and 1,000 servers

One run each unless stated. The network was user-space tunnels with a 2 to 3 ms idle round trip. The first
three sections are the first attempts; the later ones find the causes. docs/scaling.md has the final figures.

## 64 servers at 400,000 operations/s

| client processes | change | median ms | longest write |
| --- | --- | --- | --- |
| 936 | none | 113 | 6.3 s |
| 936 | hot hints, coalescing, 2 ms sync interval | 289 | 26 s (listings; see burst-latency.md) |
| 936 | longer write pause | 41 | 3.9 s |
| 23 of 24 parts, one each | as in the second row | 12 to 45 by part | 279 to 698 ms |

With one request per packet a hot machine passed only about 17,000 to 35,000 operations/s, and the tunnel
processes were its largest CPU users. A burst then delays the exporter's own replication and offers.
Fewer client processes batch more, which supports that explanation, but the tunnel's limit was not
measured by itself.

## Power loss

64 servers, 3,535,308 operations: power loss, a pause, a partition, power loss with an erased disk, then
power loss on all servers. Every result was the expected one, the final tree was exact and fsck was
clean. The checker rejected the merged history: the parts had started 5 s apart, and the machines' clocks
agree only within tens of milliseconds. It still rejected it with the 5 s corrected, and accepted it with
100 ms added to each return. To exclude a real violation that this allowance could hide, a second run used
one client process and so one clock: 16 servers, 764,823 operations, the same power losses, linearizable.

After the total power loss of that second run, writes resumed only after about 8 s, against 3 s in the
first. See [overload.md](overload.md).

## 1,000 servers

1. The cluster never became healthy. A controller answered each stale report with the whole 1,000-entry
   map, and sent each version to every server. That delayed reports, so servers flapped between up and
   down, which made more versions. With versions and repeated updates paced by cluster size, and the
   controllers on three machines instead of one (changed together), the first `canopy status` was healthy.
2. 100,000 cold clients at 100,000 operations/s with bursts: all answers right, median 5.4 s. One server
   executed 30% of the operations, and only two migrations ran in the first two bursts. Suspects, not
   verified: a million files occupy few of 1,000 shards, and cold clients enter at random shards, so each
   owner must accept up to 999 TLS links at 350 to 850 per second, behind which its offers wait.

## The network by itself

A 128-byte TCP echo without TLS. A request on a sparse connection costs three packets, because the reply
gets an acknowledgement of its own.

| traffic | result |
| --- | --- |
| 10 machines to one, closed loop | 44,000 (8 cores), 51,000 (2) and 79,000 (4) requests/s |
| 77 machines to one, closed loop | 34,000 requests/s on two machines |
| 77 to one at 19,000, 31,000 and 69,000 requests/s | median 11, 41 and 353 to 506 ms |
| an idle peer's round trip during the last | 56 to 68 ms |
| 468,000/s, 936 processes on 26 machines to 64 | median 7.5 to 35 ms by client machine, maximum 687 ms |
| the same from 78 machines | median 4.1 ms, p99.9 25 ms (means over the processes) |

The tunnel is one thread, so more cores do not help; the host does, as a machine lost up to 2.3 s of CPU
per second to other tenants. Wrong guess: that only servers were limited. With 26 client machines the
clients' own tunnels gave a 22 ms median.

A logical client sends 23 operations/s, one at a time. At 13 ms per call it is 30% busy, and on a slow
machine nearly 100%. That queue alone gives open-loop writes of 300 to 800 ms in seconds without a burst or a fault.

## A burst that exceeds one machine's packet rate

64 servers, 936 processes on 78 machines. Onset p99.9 is per burst; the call time is the run's longest.
Which machine owns a burst matters as much as most changes, so only the effect of Nagle's algorithm on
dropped packets is beyond doubt.

| design | onset p99.9 ms | call time ms | packets dropped |
| --- | --- | --- | --- |
| start (one client machine missing) | not recorded | 1,560 | 4,171 |
| 1 ms turns, 128-access burst window, 20 ms minimum RTO (two missing) | not recorded | 998 | 1,869 |
| Nagle on clients | 528, 635, 635 | 549 | 0 |
| A: hints relayed without commit, tolerance decay, surge rule | 565, 1,090, 1,245 | 832 | 8,758 |
| A, surge also when saturated, Reno, 10 ms minimum RTO between servers | 668, 745, 537 | 588 | 2,523 |
| A, surge also when saturated, 256-access window, Nagle | 234, 152, 233 | 242 | 0 |
| B: A without the surge rule; Nagle, 10 ms minimum RTO | 418, 182, 229 | 413 | 0 |
| B with Nagle only after a pause, default RTO | 258, 664, 643 | 570 | 0 |
| C: that with wide splits, nine bursts | 169 to 561, median 270 | 491 | 0 |
| C with Nagle always and on both sides, nine bursts | 190 to 3,965, median 1,212 | 718 | 0 |
| C, three runs of three bursts | 167 to 346, median 215 | 269, 383, 335 | not recorded |

The balancer decided within tens of milliseconds, but importers received the first handoff 190 to 600 ms
later. Arriving requests starve the tunnel's outgoing queue, which drops the log entry that holds the
handoff. Nagle's algorithm bounds that queue at one packet per client process, and batches grow instead.
The handoff then takes 30 to 310 ms, depending on the machine. That is the remaining bottleneck.

- **Coalescing** applies only to a send that follows a pause of 0.5 ms, on a link whose round trip is at least
  0.5 ms. Concurrent calls and local clusters are then never delayed. The cost, not measured, is a wait of up to 40 ms after a request
  that the server forwards or blocks. It does nothing for 20,000 separate processes.
- **Wide splits.** A loop behind a full tunnel is only 40 to 75% busy, so it split 4 to 7 ways and its importers
  split again for up to 700 ms. With 16 shards the rule failed the test of simultaneous bursts, hence its minimum
  of 30 peers.
- **Tolerance decay.** Background load kept a former importer's tolerated rate alive, and twice that rate can exceed what
  its tunnel passes. Found by reading; not measured by itself.
- **The surge rule** (a605dbb, removed) also skipped the offer round. That saved only 11 to 20 ms, and it moved
  ranges after a rise of all load.
- Listings across shards, the earlier suspect, no longer stood out among the slowest operations.
- Later, [pacing by replies](client-pacing.md) replaced the coalescing, and [a trace](burst-handoff.md) corrected the explanation above.

## Failover at full load

The new epoch came about 400 ms after each fault, but writes returned in waves for another 500 ms. Every
client repeated every outstanding request 25, 50, 100 and 200 ms after a failover, into the tunnel of a
server with twice its load.

| minimum reply timeout | longest call time of four SIGSTOPs, ms | retransmissions |
| --- | --- | --- |
| 25 ms | 816, 943, 936, 663 | 70,138 |
| 150 ms | 596, 548, 596, 602 | 13,948 |

The cost: if the first repetition is lost too, the request waits 150 ms.

The machines' wall clocks were up to 118 ms apart. Each client machine measured its offset from one
reference by the shortest of 100 round trips, shifted its start time by it, and measured again afterwards.
Twice the largest sum of drift and half a round trip, 9.5 ms, bounds the skew if drift is monotonic. The check of 23.9 million operations
took 10 minutes, and its profile showed backjumps through the whole prefix. Divided into 200 groups
of disjoint subtrees, the history got the same verdict in under three minutes on five cores.

## What grew with the cluster

| cause | change | effect by itself |
| --- | --- | --- |
| Each range change was flooded to log N neighbors | A binomial tree | Simulated messages per move: 1,386 to 198 with 100 shards, 4,063 to 510 with 256 |
| Clients received the whole cluster map for each version | Changed entries only | 13,854 bytes per client and version to about 33, with 256 simulated servers |
| Links beyond 32 peers opened on first use | All open in the background | Not measured |
| Map versions were 100 ms apart at 1,000 servers, and a failure needs up to three | A token bucket | Not measured |
| The replayer sampled 1,000 servers every 50 ms | 32 per interval | Not measured |
| Each hot change cost each shard a message and a commit, and changes grow with N | Batching by cluster size | See below |

The tree has no redundant path: a shard that fails delays its subtree until its failover. If it had
already acknowledged, the periodic repair may have to finish the broadcast.

Without the last change, 1,000 servers collapsed: 23 to 34 splits per second came with 33,000 packets/s per machine at under half the load, false
failovers began after 6 s, and less than half of the operations had finished after 75 s. With it, three runs finished on time with medians
of 11 to 15 ms. One shard of the collapsed run was also fully busy at 4,500 accesses/s. That was not
diagnosed, so batching may not be the whole explanation.

Bursts still take 0.5 to 3.6 s at 1,000 servers, against 0.09 to 0.2 s at 64 and 256. A machine there passes
up to 37,000 packets/s at the median, and the busiest reach the tunnel's limit near 60,000. Suspects, not verified: 156 client
processes batch less than 10 or 40; and routine splits at 1,000 accesses/s use up the hot tokens, so a
real burst's hints wait 150 ms per hop.

## Bursts at 1,000 servers, simulated

`canopy_simulated_replay`, with 25 µs per message, so that a server handles 40,000 requests/s, like a machine above. Each server adds 400 operations/s and
100 clients, and a burst has 100,000 creates/s. One seed each. The simulator has no shared machines, and so cannot show their false failovers.

The second suspect is real. With 1,000 servers there were 30 to 170 routine splits per second against 6.7 tokens, and shards delayed a hot batch about 6,500 times per second.

| Design, 1,000 servers | Median write of the burst, ms | p99.9 | Longest |
| --- | --- | --- | --- |
| Any split by heat takes tokens | 74 | 1,056 | 1,298 |
| Only bursts do, and routine splits are announced like cold moves | 10 | 765 | 1,067 |
| Only bursts do, and replies still carry routine splits (kept) | 11 | 757 | 1,054 |

Routine splits now spread more slowly, which cost 15% more forwards; as cold moves, 18 to 28%. A split is a burst if its shard is saturated or at three times the threshold.

Wrong guess: that this was the main cause. What remains grows with the number of clients, not of servers:

| Servers | Clients | Longest write of each burst, ms |
| --- | --- | --- |
| 64 | 6,400 | 149, 224 |
| 256 | 6,400 | 186, 183 |
| 256 | 25,600 | 399, 471 |
| 256 | 25,600, with one location cache per process (40) | 211, 223 |
| 1,000 | 100,000 | 1,054 |
| 1,000 | 100,000, with one location cache per process (156) | 326 |

A client learns of a split only from a reply. At 5.4 operations/s each, it takes 185 ms on average to get one, so at 140,000 requests/s about 26,000
still go to the exporter after the split, which needs 650 ms to forward them. That is the bottleneck. The shared cache is no fix, because the benchmark's clients stand for separate machines. It
suggests what pushing a burst's rows to idle clients could gain. Push was [rejected](burst-latency.md#how-clients-learn-of-a-move) on one machine, where a forward
costs a tenth as much; it was not built again.

## Offers that timed out

[Push](hint-push.md) was then built. Simulated at the full load on 64 servers, the longest write of three seeds went from 289, 239 and 247 ms to 143, 150 and 156 ms. With 500 servers it was 330 to 481 ms in ten seeds.

With 1,000 servers and a million files, two seeds gave 765 and **4,153 ms**, and one without push 3,263 ms.

| Design, 1,000 servers | Longest write, ms |
| --- | --- |
| The tokens of a burst's broadcast refill every 20 ms instead of 150 ms (kept) | 4,180, 4,176; a third run was stopped |
| Also, a round of three or more offers waits a second for its first reply (kept) | 1,048, 1,084 |

Wrong guess: that the start-up's splits had used up the tokens. No broadcast was delayed during the burst, so the first change has no measured gain; it stays because it bounds a delay that recurs at
each of ten levels. A log of the owner's decisions showed that it never split. Its rounds of 15, 15, 15 and 2 offers each ended after 100 ms without any reply, and left no peer available.
In the simulator the replies share one queue with the requests that other shards forward for cold clients, and that queue only grows. A machine's tunnel is one queue too, so this may also explain the
onsets of 3.6 s on real machines. That was not checked.

The remaining second is inferred to be that same queue, through which the offers' replies, the acknowledgements of handoffs and the importers' grant requests pass. That was [later confirmed and fixed](forward-backlog.md).

The runs on 64 and 1,000 separate machines were not repeated with these changes. The first needs 554 vCPUs, which were not available. A smaller cluster would have measured only the
clients' tunnels, which gave a 22 ms median with 26 machines.

## Pipelined creates

10.1, 9.9 and 8.3 million/s over a common 5 s; the last ran on the second's tree. The parts' start times were
aligned as above. Shard 33 reached only 2,000 to 3,400/s in all three runs, with no failover, while the fastest
reached 239,000. The same machines served it each time; the cause was not diagnosed.
