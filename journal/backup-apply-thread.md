# Applying a backup's entries on a second thread

Figures are three alternating runs of 1.5 s on a 32-vCPU virtual machine that ran nothing else, on a shared host.

## Problem

One shard alone made about 340,000 pipelined creates/s, but four loaded shards made only 430,000 together. Each event loop serves
a primary and two backups. A create takes about 3 µs on the primary, and 1 µs to apply and as much again to receive and log on each backup.

## Options

| design | 4 servers, 10,000 directories: thousand creates/s | CPU µs | 16 servers, one directory | CPU µs |
| --- | --- | --- | --- | --- |
| Apply on the event loop | 428, 430, 505 | 13.8, 13.0, 11.4 | 1,392, 1,312, 1,322 | 12.6, 12.2, 12.8 |
| **Apply on one thread per server** | 777, 602, 611 | 10.2, 11.6, 12.0 | 1,380, 1,323, 1,382 | 12.6, 13.6, 12.6 |

The commands are `bench peak create --depth 2048` and `bench peak create-flat --depth 2048`. The guess was that the second would gain
as much as the first. It did not: with the thread, its loops were only two thirds busy, so they were not its limit.

Not built: an event loop per replica. The replicas share one log, so that one sync serves all three, and they share connections.

## Design

`StateApplier` owns the state, and every access waits for its pending tasks. The protocol cannot observe the thread, so acknowledgements,
checkpoints and failover are unchanged. At most eight tasks are pending per replica, which bounds that wait.

A turn with less than 8 KiB of entries applies them itself, so a lightly loaded server never wakes the thread.

Random simulations defer every task until it is awaited. That is deterministic, and it is the latest that a thread could run it.
