# Several shards per server

## Problem

A primary used one core. Three servers on 32 cores made 387,000 pipelined creates/s, with each event loop 99% busy and four fifths of the machine idle. The target was 2,000,000.

## Options

| Design | For | Against |
| --- | --- | --- |
| One server process per core | No code | Each client needs a connection to each process. Each process has its own log and mesh. Only a failure domain keeps a shard's replicas off one machine. |
| An event loop and a log per shard, behind routing threads | No serial part | Splits the registration, the reports, the link monitor, the log's recovery and the data directory. The simulator would no longer run the process as it is. Not built. |
| All shards' turns in parallel inside each turn of the loop | Simple | The loop waits for the slowest shard, and the shards for the loop. Not built. |
| **One event loop; a shard's turn is detached to its thread** | Connections, log, sync, liveness and the disk format stay as they are. A light load uses no thread. | The loop still copies, encrypts and logs every byte. |

## Detached turns

A detached turn has the `Shard`, its output and its state to itself. Every other access waits for it, so the replica sees only a turn that took longer. Acknowledgements of backups are
queued instead. Messages that need no commit are buffered, and administrators' requests stay on the loop, because both use the network.

- The loop runs the task itself if the thread has not started it, and asks a running one to end after its current request. Without that, each heartbeat could wait for 1 MiB of requests.
- A turn that the loop has begun is finished on the loop. Otherwise a checkpoint could copy unlogged changes.
- A shard without input or a due timer skips its turn, so the loop's fixed cost does not grow with the shards.
- Checkpoint copies took 25% of the loop, and each waited for the backup's apply thread. They now run on the replica's thread, also with one shard per server; 5% remained.
- The simulator runs the task at once and delays its completion by up to 2 ms. It cannot see a data race; `SeveralShardsFaultTest` under ThreadSanitizer can.

## Ids

The map stores no count: it is the number of shards divided by that of servers, which every version of the map keeps whole. A shard's server is the first of its `preferred_members`.
Dense ids cannot be a formula of the server id, because both counts grow. So each replica logs its preferred primary for `rebuild-map`, unless that equals the shard id.

The random simulation found one fault. A replica skipped its seal replies and heartbeats while its connection was congested, and the replicas always send in the same order.
With 15 on a link, the last one starved forever. A replica now counts as congested only while a message of its own is queued.

Seed 178 of `--recovery --several-shards` timed out, because a detached turn also counted its input against the work limit, which that seed sets to one byte. Each turn then ran one
message, and retransmitted probes saturated the shard. As on the event loop, the shard's own budget now limits the work, and the input has only its fixed limit.

## Peak rate

`bench peak create --depth 4096` on 32 virtual cores, three alternating runs. The host took up to 5% of the CPU time in some.

| Servers × shards | Creates/s | Event loop | Machine |
| --- | --- | --- | --- |
| 3 × 1 | 413,000; 350,000; 359,000 | 95–100% | 21–22% |
| 3 × 5 | 991,000; 876,000; 1,038,000 | 85–92% | 57–62% |
| 3 × 8, one run | 894,000 | 96% | 59% |
| 15 × 1 | 1,264,000; 1,181,000; 1,099,000 | 81–84% | 75–86% |

The target is missed by half. Two guesses were wrong:

- **The cost of a create.** The estimate was 10 µs with all replicas; it is 15. Of a shard thread's time, 58% is execution, 27% the backups' apply and 5% checkpoints, with no function above 15%.
  The creates go to 10,000 directories at random. Even 15 processes reach only 1.2 million, so no arrangement of threads gives 2 million on this machine.
- **The loop's share.** The estimate was 0.3 cores at 667,000 creates/s per server; it is 0.9 at half that rate. Its profile has 32% in `memmove`, 25% in code without symbols (probably OpenSSL), 11% in socket calls and 8% in wake-ups.
  An entry is copied into the `EntryLog`, the `StoredReplica`, the log frame and the apply batch.

Three changes came together, between single runs of 815,000 to 975,000 and the series above, so their separate gains are unknown: the interruption of an awaited turn, its limit of 128 KiB, and
apply batches of at least 32 KiB. The wake-ups fell from 11 to 8% of the loop. Single runs without checkpoints, on tmpfs, and with a larger malloc cache were all within the noise.

An idle create took 0.40 ms with five shards and 0.44 with one, and a `stat` 0.145 and 0.136. With one request per message, five shards made 86,000 creates/s and one made 97,000: the loop and the packets are the limit there. These are single runs.

## One process per core

It has 19% more peak rate. But on four simulated machines with a fast network, 16 processes need 6.1 packets per operation, and four processes with four shards 3.7. Where packets are the limit, they need 3.0 and 2.1, and the onset is 261 and 338 ms.
Calculated at 19 kB per connection, 20,000 clients take 0.4 GB per machine, and 1.9 GB with five processes; a client's 256 connections would cover 51 machines.
So the shards stay, and several processes remain possible for batching clients, with one `failure_domain` per machine.

## The main job

`canopy_simulated_replay`, `task-directories` with 2,000 clients, 20,000 operations/s and one burst; the median of 12 trials. The simulator models no gain from the threads, only the costs.

| Servers × shards | Profile | Onset p99.9, ms, against one shard | Packets per operation |
| --- | --- | --- | --- |
| 3 × 5 | `data-center` | 4.2, 3.7 | 3.39, 2.97 |
| 4 × 4, the owner loses power | `data-center` | 66, 60; longest write 90, 87 | 3.60, 3.34 |
| 3 × 5 | `tunneled` | 122, 88 | 1.89, 1.78 |
| 4 × 4 | `tunneled` | 338, 159 | 2.06, 1.98 |
| 8 × 2 | `tunneled` | 62, 57 | 2.67, 2.56 |
| 16 × 4 | `tunneled` | 68, 47 | 3.81, 3.36 |

The plan was to derive the count from the cores everywhere. Because of the `tunneled` rows, servers on several hosts get one shard unless the operator asks.

| Change, each alone | Result |
| --- | --- |
| A burst also spreads to the owner's other shards, which needs no packet | Rejected. When the owner lost power, the onset was 88 ms instead of 66, because that machine kept a part of the burst. |
| The backups of a server's shards are spread over other servers | Rejected: 5.77 packets per operation instead of 4.87 at 16 × 4, and an onset of 83 ms instead of 65. The price of sharing is that two machines get half of a failed server's load each. The commit is a13b183e. |
| The pacing interval of Appends is multiplied by the shards per server, up to 4 | Kept: 3.87 packets instead of 4.87 at 16 × 4. |
| A burst goes to all peers instead of three quarters | Not kept. The onset fell from 338 to 196 ms at 4 × 4, and rose from 122 to 159 at 3 × 5 (six trials). Three quarters of the shards can load the machines unevenly. |

## Next

1. Choose a burst's importers by server, one shard each, and confirm reads once per link. Then measure whether separate machines can have the default too.
2. Share one buffer per entry among the log's copies, and decrypt large streams on the receiver threads.
3. Make a create in a large tree cheaper.
