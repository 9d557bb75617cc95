# Balancer

The problem: decide within about 10 ms that a burst has begun, from a hundred samples and load
reports that are 100 ms old, and yet never migrate under steady load.

"Model" is the queueing model in `tests/unit/balancer/model_cluster.h` (80,000 requests/s per
server, 1 ms per message), with real balancers. "Cluster" is a local cluster on a 32-core machine
that other work held at a load average of 28 to 72. Its latencies were dominated by that load and are
left out; its counts are rough.

## Detection, one rule at a time

Model, 5 seeds, before the changes of the later sections and with saturation at 90% busy. The bursts
are 240,000 creates/s on 16 shards. Latency is the longest of any request in the worst seed.

| Variant | First export | Latency, background 6,000/s per shard | The same, 30,000/s | Exports after five 100 ms stalls | Owners of a 30,000/s burst among 64 idle shards |
| --- | --- | --- | --- | --- | --- |
| Chosen | 10.5 ms | 26.5 ms | 54 ms | 0 | 8 |
| Rate alone | 10.5 ms | 26.5 ms | 54.5 ms | 4 | 8 |
| 500 ms window alone | 58.5 ms | 131.5 ms | 444 ms | 0 | 8 |
| That, or saturated and rising | 26.5 ms | 62.5 ms | 250.5 ms | 0 | 8 |
| Demand taken as the measured rate | 10.5 ms | 26.5 ms | 88 ms | 0 | 8 |
| No tolerated rate after a split | 10.5 ms | 26.5 ms | 54 ms | 0 | 52 |

A backlog after a stall has the rate of a burst but the old keys, so the chosen rule compares key
distributions (Kuiper's statistic). A token bucket that credits a stall's deficit was considered and
not built: the end of a bulk load would earn the same credit and hide the next burst.

The sampler costs about 9 ns per access. Cut selection for 15 importers over a million records takes
0.3 ms.

## Wrong guesses

- **Reservations in every report.** An importer's periodic report could include the offer that it had
  just admitted, so the exporter gave it too little. With 3 shards, 5 of 12 seeds needed a late
  second split. Only replies to offers include reservations now, and none does.
- **100 ms of saturation as overload.** A 150 ms stall then undid an operator's move in 20 of 20
  seeds. The rate must also have risen, or the saturation must last 500 ms.
- **A hold after every import.** In the simulator a burst into a freshly merged range was not spread.
  Only imports by heat hold against heat now.
- **The shallowest cut near the quantile is enough.** A directory of ten files with 3% of the
  cluster's traffic exceeded one share and was cut. Each listing became a gather, and in the first
  cluster run those did not finish. Directories are now indivisible unless they alone make a shard hot.
- **A burst window may be long.** At low rates it reached back into a load that had ended, while the
  peers already reported less: 9 splits in the 250 ms after one run's end. Its last third must now
  be hot too.

## Tree walks

Each subtree of a bulk load looks like a burst. The rows that its splits leave are costly, because
each of 20,000 location caches learns them by forwards. At 10 ms nothing tells a walk from a burst,
so `SweepFilter` learns from a split whose range went cold. Cluster, 16 servers, 220,000 entries,
`task-directories --rate 30000 --burst-rate 25000 --bursts 2`, three alternating runs, with a delay
of 64 ms from the start of the window:

| | Splits during the load | Rows after it | Forwards per operation, first burst |
| --- | --- | --- | --- |
| Without | 58, 57, 60 | 358, 368, 368 | 0.33, 0.30, 0.30 |
| With | 24, 28, 22 | 179, 187, 180 | 0.25, 0.28, 0.24 |

The cost: a burst of three times the capacity during a walk had a longest write of up to 240 ms in
the model, against 26.5 ms. A shard that never imported did not learn, so replies to offers carry
the filter's state. Merging the rows back quickly was not built: each merge invalidates the caches
again.

## Repeated splits

An importer's keys stayed "new" and its rate "rising" for a second, so any moment of saturation
split it again. The reference is now the last eight windows instead of all 4,096 samples, and a
rise counts only above the peers' mean. Cluster, 8 servers, 4,000 clients, three alternating runs.
The change was measured together with the filter state in replies, and without the threefold
demand for a rising rate:

| | Before | After |
| --- | --- | --- |
| `write-rename`, migrations in two bursts | 86, 72, 38 | 51, 19, 20 |
| `flat-populated`, splits during the load | 59, 88, 74 | 40, 43, 28 |
| The same, millions of records moved by heat during the load | 2.6, 3.6, 2.7 | 1.6, 2.2, 0.6 |
| The same, during the run | 0.32, 0.15, 0.04 | 0.60, 0.12, 0.40 |

The model's populated directory then still had a backlog after 400 ms in 5 of 12 seeds. Restoring the
threefold demand left 4. The cause was that the exporter kept a full share while it forwarded its
backlog for 200 ms. It now keeps 40% of a share, and offers name the estimated demand.
With both, no seed has one.

## Flat directories

A pipelined load into one directory moved about half as many records as it created. `one-directory`:

| | millions of records moved | million creates/s |
| --- | --- | --- |
| Before (one run; three at other queue depths) | 1.4; 1.9, 2.3, 2.6 | 1.30; 1.01, 1.10, 1.15 |
| Heat must last as long as the move would | 1.7, 1.3, 1.8 | 1.10, 1.08, 1.13 |
| Also, thin slices of a flat directory are not split by size | 0, 0, 0.07, 0.05 | 1.16, 1.19, 1.23, 1.22 |

Wrong guess: that heat caused the moves. Size did, and every shard sent its pieces to the same empty one, which
then became hot. The first rule gained nothing here, but see below. The second at first exempted a shard that held
several slices, which a simulation test caught.

## Overload of a million existing files

Spreading by size left shards with 0 to 3 times the mean share of such a burst, and a saturated shard then needs
100 to 500 ms to shed 100,000 records. Longest write in ms, three alternating runs:

| | `populated-tree`, 400,000/s | `flat-populated`, 600,000/s |
| --- | --- | --- |
| Size limit 100,000 | 272, 1,577, 676 | 154, 290, 581 |
| Without the rule that heat must last as long as the move | 461, 1,629, 1,293 | 288, 671, 728 |
| That, and priority for exports of up to 200,000 records | 684, 933, 874 | 262, 976, 879 |
| Without the rule, size limit 25,000 | 205, 205, 475 | 241, 819, 905 |

Wrong guess: that the rule's delay of about 200 ms was the cause. Moving sooner is worse, because the move takes
the CPU that the backlog needs. The rule stays and the limit is now 25,000, which doubles the rows of such a tree.
Not built: choosing a piece's recipient by its share of the same tree instead of its total size.

Two model tests depended on the old limit. The tree walk now counts only exports by heat. The directory of 80,000
files keeps a limit of 100,000, so that heat must still split all of it. With the new limit it exposed a weakness
that remains: a split by size in the first milliseconds of a burst led to a split by heat of only three ways, and
8 of 12 seeds still had a backlog after 400 ms. Letting heat replace the moves by size did not help.

## The price of a divided directory

Simulated with 1 ms one way, in ms. Operations on the directory's files, and inside its subdirectories, cost the same as on one shard.

| Operation | 1 shard | 8 | 48 |
| --- | --- | --- | --- |
| `stat` of the directory | 6 | 8 | 8 |
| Listing of 500 entries; of 20,000 | 4; 74 | 13; 88 | 13; 180 |
| Rename between two of its entries | 4 | 7 | 7 |
