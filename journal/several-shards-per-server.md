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
