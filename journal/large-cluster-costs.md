# Costs that grow with the cluster

The first runs with [1,000 servers](scaling.md) and with [137 million entries](full-size.md), and a code review, left the questions below.
Everything here ran on one loaded machine or in simulation.

## A range map of 128,000 rows

`range_map_benchmark`, three alternating runs:

| Work of one shard | Old method | New method |
| --- | --- | --- |
| Finding its own rows, every second: a scan; an index of their beginnings | 1,492, 1,267, 1,260 µs | 16, 11, 14 µs |
| Loading the map after a failover: assigning each row; appending it | 73, 75, 72 ms | 26, 27, 26 ms |

The second row includes formatting the keys, and both of its columns maintain the index. A new primary also divided the map into pages once per neighbor, and now does so once.

A client discarded its cache at 65,536 rows. The limit is now 512 rows per shard, if that is more. Evicting single rows was not built, because caches refer to rows by their ids.

## Size and merge moves that undo each other

The cluster of 137 million entries was not built again. `ModelCluster` shows two causes, and a random simulation found a third.

1. **A new primary took peers without a report for empty.** Its size limit was then far too low, so it split rows into pieces that the others see as fragments.
   With 33 new primaries that started 95 moves in 20 ms. It now assumes its own size for such a peer, and starts none.
2. **A merge could exceed the size limit**, and was then split again. The importer now refuses it. A refused fragment is offered again only after the others.
3. **Neighboring rows were merged leftwards at once**, which removes no boundary (fixed in 17d731b).

The second change by itself, at a hundredth of the size: 1.37 million files and a minimum limit of 250, with heat moves off; on. One seed each.

| Shards | Merges that a split follows within 1 s: before | after | Moved records, thousands: before | after |
| --- | --- | --- | --- | --- |
| 3 | 16; 22 | 4; 4 | 940; 687 | 873; 666 |
| 4 | 14; 21 | 3; 7 | 949; 693 | 931; 607 |
| 16 | 8; 14 | 1; 12 | 972; 692 | 979; 690 |

Wrong guess: that the two policies alternate forever. Even before the change, nothing moved from 100 s after the load. Most merges during a load are intended: the limit grows
with the namespace, so earlier pieces become fragments. The splits that still follow a merge were not examined.

## 1,000 simulated servers

`canopy_simulated_replay` with the `tunneled` profile, 100,000 clients in 156 processes, 400,000 operations/s and one `task-directories` burst. One run per row, of about 11 minutes; times are in ms.

| Hint rows after a forward | Forwards per operation before the burst | Onset p99.9 | Longest write of the burst | Suspicions of a primary |
| --- | --- | --- | --- | --- |
| 25 | 0.227 | 504 | 851 | Not counted |
| 257 (kept) | 0.207 | 676 | 853 | 0 |
| 257, and server 7 is killed 0.8 s before the burst | 0.207 | 367 | 388 | 2, in the second of the kill |

Around the kill, the longest write took 57 ms. **The burst misses the bound of 300 ms in all three runs.** In the third, the split came 2 ms after the start, and the first owner's
backlog then stayed at 50 to 80 ms for 300 ms, at first from forwarding. The onsets vary too much to rank the two hint sizes.

The false failovers were **not reproduced**. In the real runs, eight servers shared one tunnel near its packet limit, so the likely cause is heartbeats that it delayed or dropped.
The simulator gives each server its own machine and loses no packet.

## The slow shard of the pipelined creates

Shard 33 of 64 made 2,000 to 3,400 creates/s in three runs on the same machines. Its id is not the cause: in a local cluster of 64, loaded one shard at a time, it made 211,000 to 286,000,
and its two neighbors 251,000 to 295,000. Losing large packets gives the symptom. Three servers in a network namespace with an MTU of 60,000, one run each:

| Loss of packets above 9,000 bytes, on all links | 0% | 5% | 20% | 40% |
| --- | --- | --- | --- | --- |
| Creates/s at depth 8,192 | 313,000 | 265,000 | 51,000 | 3,400 |

Heartbeats are small, so such a path can look alive. This is a candidate, not a diagnosis: the original machines are gone. From 20% on, `status` was `degraded`, and at the end it named
the shard's server as slow, and another server ran the shard.
