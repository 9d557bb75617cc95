# A failover in a burst

## The problem

On 64 machines, a killed or paused owner gave writes of [754 to 823 ms](fault-series.md#the-full-load). The simulator shows the same once the adverse case is forced: 64 `tunneled` servers, 936 client
processes, 400,000 operations/s, `task-directories`, and the slowest machine as the burst's owner. All figures here are simulated, in ms: the longest write as the median and the worst of twelve trials.

| Fault of the owner | Before | After | Retransmissions per trial, before and after | With the factor of two below, and the entry shards of first writes |
| --- | --- | --- | --- | --- |
| Power loss at the burst's start | 494, 804 | 182, 212 | 16,300 and 6,400 | 214, 279 |
| Power loss after 30 ms | 281, 374 | 240, 291 | 7,500 and 2,300 | 208, 240 |
| Kill after 30 ms | 149, 363 | 108, 136 | 3,200 and 2,000 | 113, 160 |
| Pause after 30 ms, following a false failover of another server | 616, 754 | 252, 358 | 12,100 and 2,600 | 169, 178 |

The limit after silence is about 80 ms of detection, 15 ms of failover, and the time to execute the backlog of those 95 ms: about 150 ms.

## What each change gains

For the first row, each line adds to the one before:

| Change | Longest write | Onset p99.9 |
| --- | --- | --- |
| None | 494, 804 | 358, 746 |
| Repeat only what was lost; no pings on use; the marker follows the seal at once | 287, 795 | 226, 241 |
| Send through other shards for 150 ms | 180, 803 | 142, 156 |
| Repeat the reads that a backup may have lost | 182, 212 | 145, 156 |
| The same, but the marker waits for a new session | 190, 222 | 151, 156 |

**Repeat only what was lost.** Every failover cut every client's timeouts to 150 ms, because a client cannot know through which shards its requests have passed. The new primary's backlog lasted about that long,
so it arrived twice. Now the shard that has forwarded a request or moved a transaction remembers its id for 1.25 s, and names it to the client when the destination gets a new epoch. The forwarder does not repeat the request
itself, because a first attempt must have no duplicate. A set of clients per shard would be smaller, but costs a hash lookup per forward and repeats all of their requests.

Wrong guess: that these are all losses. One trial in twelve kept a write of 800 ms. It waited behind a `stat` of a healthy shard, whose reply the dead server had acknowledged as a backup and not sent. The old rule had hidden that.
A client now repeats its reads to the shards that share a server with the failed one. It cannot know where a read was forwarded, so it repeats its other reads if they are still unanswered 100 ms after the failover.

**Send through other shards.** The timeline showed a seal of 46 to 73 ms instead of 8. All clients learned of the new primary at once, and each of the seal's three round trips waited in its packet queue behind theirs.
My first plan was to stop reading clients during the seal, which does not shorten that queue. Sixteen entry shards send one packet each per commit latency, and learn of the split before the clients do.

**The marker.** A backup opened its session before the candidate could use it, so the primary had to ask again. The candidate now keeps that message, which saves one of the three round trips.

**Pings.** Each link in use was pinged every 500 ms, which a simulation of 1,000 servers had found to be a sixth of all packets. A server now asks TCP 50 ms after a send, at most four times per second and link, and pings only a stalled link.
A broken link in use is found within 360 ms instead of 550, and the first use of one takes 50 ms longer. That simulation was not repeated.

## False failovers

Seven in 18 runs of 20 s on 64 machines are 70 per hour, but only one per server and hour. Both backups must miss the primary for 80 ms, so the cause is at the primary's machine. In the same series a bare echo had calls
of over 300 ms, and machines had over 25% steal. The simulator's stalls average 2.5 ms, and cause none. So I take them for real stalls of 80 to 380 ms; the logs of those runs are gone, so this is an inference.

Such a failover costs the stalled shard little more than the stall would. Its harm was cluster-wide: the cut timeouts, and a suspension of early failovers for ten minutes, which at that rate never ended.

| Suspension | Share of the time that it covers a given server, at 70 per hour (computed) |
| --- | --- |
| All servers for 10 minutes | 100% |
| The same, except in a burst | 100% until the split, which is the slowest case |
| Its server for 10 minutes, and all for 30 s after two within 10 s; none in a burst (chosen) | About 25% until the split, and 0 after it |

The cost is more false failovers than in 0.3: at most one per server in ten minutes, and one per shard in a burst.

A primary that was idle before its burst had the full timeout for its first 400 ms of load. The split now ends that, which took `PowerLossOfOwnerMeetsBound` from 639 ms to below 300.
The burst also lengthens the gaps from which the timeout is computed. In one trial, three times the longest gap was 166 ms, so a burst has a factor of two. By itself, that gave 276 and 367 in the last row, with an onset of 217 and 285 instead of 217 and 305:
no clear gain. The two slow trials that I traced failed over after 130 ms, and their longest calls then queued behind each client's earlier ones.

## One row instead of 100,000

A new primary must supersede the hints of exports that its failover has undone, and raised each of its rows by two. Raising them over several turns would still write them all. Instead all its rows get the highest generation in its
table plus two, and one of them is stored. No change lowers that maximum, so the next primary computes a higher value. The table is still read twice, and the other shards still learn the new generations page by page.

## One deadline for pauses

A listing pauses writes for up to 240 ms, and a backup holds replies for 250. A write now shortens each pause that it meets to 240 ms after its own start, and a cut that holds replies expires 250 ms after the start of a paused write.
The listing or the backup then tries again. A write that is paused on one shard and held on another can still wait for both.

## A rack

An early failover blocked those of all other servers for 3 s, so that an overload could not spread. The other servers of a rack thus waited for the full timeout. Now only the server that has taken a shard over does.
The others wait 80 ms longer while a recent failover was false or is under 300 ms old, and not at all after a server has stayed silent.

The owner's rack, 21 or 22 of 64 servers, loses power 30 ms into the burst (`--racks 3 --rack-fault`). The longest write, as the median and the worst trial:

| Change | `tunneled` | `tunneled-quiet` |
| --- | --- | --- |
| None | 1,196 (the first trial only) | |
| The rack fails over after 160 ms | 1,048 in that trial; 1,420, 1,640 of six | 430, 548 of four |
| A congested server counts the load of its other shards, and clients report no wait for a new primary | 592, 741 of six | |
| With the later changes of the balancer and of other parts | 593, 643 of six | |

Wrong guess: that detection was the whole cause. Half of the survivors run two shards, and a slow one of them kept a backlog of 50 to 90 ms. It shed nothing for 650 ms: its packet queue limited each shard to a normal rate,
and shards counted each other's load only in a busy event loop. In the worst remaining trial no call of the burst takes over 300 ms; the rest is each client's own queue, which drains slowly at 40 ms per call.

Not built: no delay if most of one failure domain is overdue. It would save 80 ms of the outage, but a switch that stalls for 100 ms would then move a third of the shards.

## An idle owner

An idle primary sends a heartbeat every 100 ms, and had the full timeout.

| Design | Cost |
| --- | --- |
| Heartbeats every 10 ms | 400 more messages per second and idle server |
| Overdue 40 ms after a missed heartbeat | Every stall of 140 ms fails over a shard that nobody uses |
| The same, but only while clients report 32 waiting requests (chosen) | Two messages for one in eight requests that wait for over 50 ms without any reply of that server |

`PowerLossOfIdleOwnerMeetsBound` now passes. The first version sent the report through any connected server, which for a new client was the silent one.

Outside a burst, a cluster of 128 servers or more waits 20 ms longer per doubling, because its machines together stall more often. That value is a guess.

## What remains

- A server that goes silent within 3 s after it has taken over a shard is detected after 400 ms.
- On separate machines, a paused owner gave [311 to 821 ms](where-the-time-goes.md#second-series-entry-shards-failovers-and-relayed-reads), and two runs of `hard-links` had a false failover. Neither was traced, and the changes from [A rack](#a-rack) on are only simulated.
