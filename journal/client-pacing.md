# Pacing requests by replies

## Problem

About 1,000 client processes send a burst to one machine in separate packets, faster than its network passes them. Nagle's algorithm bounded that
queue ([scaling.md](scaling.md)), but it waits for the kernel's acknowledgement. A server that is behind therefore cannot slow its clients down, and a
forwarded request holds the next one for a delayed acknowledgement.

## Options

One run each on 12 servers, with 940 processes on 20 machines and five bursts of 50,000 creates/s. That cluster stayed nearly saturated after each split.

| Design | Longest call time of a burst's write, ms | Longest open loop, ms |
| --- | --- | --- |
| Nagle's algorithm (removed in 264823d) | 175 | 548 |
| One batch outstanding until its reply | 368 | 433 |
| The same, but only once a reply takes over 10 ms (kept) | 169 | 388 |
| Also waiting twice the excess after a late reply | 178 | 631 |

The last was meant to move the queue from the network into the client. It kept calls above 100 ms long after the split, because a slow importer's clients
kept waiting, and the network's queue was short anyway.

The kept design delays nothing while a server answers on time. It never applies to a link whose round trip is below 0.5 ms. Added to other changes on 32 servers, it lowered the
median of a burst's longest open-loop write from 239 to 198 ms and from 205 to 183 ms ([all runs](burst-handoff.md#options)).

## Costs

- On a slow link, a request that waits for a lock holds back the same process's later requests to that server, once and for at most 90 ms. Not measured.
- Packets per run did not change (7.7 million). The acknowledgement of each reply remains, because a process's next request to that server is usually over 40 ms away.
- It does nothing for 20,000 separate processes with one request each.
