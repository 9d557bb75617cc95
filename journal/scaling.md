# Separate machines: 64 and 1,000 servers

One run each. The network was user-space tunnels with a 2 to 3 ms idle round trip.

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

Not run: 256 servers, a server at full size, a slow disk, and faults at the full rate.
