# Broken links: relay, do not fail over

## Problem

With packets dropped between two servers only, every shard kept a majority, so nothing failed over. Renames, listings and
moves between their shards waited until the repair, and `status` advised starting a server that was running. With a server
cut off from the clients only, its requests took 4 to 20 s, and `status` said `healthy`.

## Options (reasoned, not measured)

| Option | Why not, or why |
| --- | --- |
| Move one end's shard to a backup | The controller would need a matrix of links. It does not help when only some clients are cut off. |
| Send everything twice, over two paths | Doubles the traffic for a rare fault. |
| **Detect at the sender, and relay through a third server** | Chosen. The protocols between shards already tolerate loss and reordering, so they do not change. |

Replication is not relayed. A primary commits with its other backup, and one that reaches neither should be replaced.

## Between servers: compare two pings

A link that is in use gets a ping every 500 ms. So do four idle ones per heartbeat, which covers 120 servers within 1.5 s.
After 50 ms without an answer the ping is repeated, directly and through a third server. The relay is used only if its
answer comes while the direct one is still missing. A peer that is dead, paused or overloaded answers both or neither, so a
false suspicion costs two messages. A new relay makes the shards repeat what is unanswered, as a failover does.

With a 2 ms timeout on a congested link, a random simulation flapped forever: each side's relayed ping triggered the
other's ping, and each change of route repeated all queries. Now a ping is triggered at most once per interval, and the
return to the direct link repeats nothing.

## From clients: ask TCP

A ping cannot serve clients. An overloaded server leaves their sockets unread but answers a relay at once, so all its
clients would switch, and bypass its backpressure. A timeout below 300 ms would repeat every request of a burst.

The kernel of an overloaded or paused server still acknowledges, and a broken link does not. So a client that has heard
nothing for 100 ms after a send reads `TCP_INFO`. If data is unacknowledged, or the connection is still opening, or three
attempts have failed, it wraps its messages for another server. That server adds the client's role and confinement.

My first design missed the rename whose *destination* shard is cut off from the client. The client sends nothing there, and
the reply is lost on a connection that looks established for 5 s. Relaying all such replies would send a burst's replies
back through its overloaded exporter. Instead a server checks `TCP_INFO` 100 ms after such a reply, for at most 512 at a
time, and tells the client through its entry server.

On separate machines these checks had [three faults](fault-series.md#three-faults-of-the-relays) that no simulation had shown.

## Results and limits

`BrokenLinkTest` (simulated) finishes each create, rename, link, stat and listing in under 300 ms from 2 s after the break,
with one or both directions dropped. Three in ten random simulations end with a round that must finish while a link is
broken. `ServerPartitionTest` repeats both faults with real processes and dropped packets, and asserts progress, not latency.

- Above about 120 servers, the first forwarded request over a link that broke while idle waits for the client's timeout of 1 s.
- A proxy that acknowledges and then discards a client's data looks like a slow server.
- The relay is not chosen by load.

Two scripted failover tests isolated a client by dropping one kind of message, and the client now found the new primary
through a relay and got right answers. Their filters now cover relayed messages too.
