# Sync pacing and batch size against latency

Figures are three alternating runs on a 32-vCPU virtual machine with one disk, which ran nothing else, on a shared host.

## Problem

A sync costs about 170 µs of CPU in the disk thread, and the loop pays another 30 µs to wake that thread, whatever the sync holds.
`sync_interval_us` spaces the syncs, and under concurrent load the turns are half as far apart. But the interval also applied to a lone
client, whose write could share its sync with no other.

## The interval under load

`scripts/bench.sh steady` for 2.5 s: 16 servers, 100,000 operations/s, of which 13% are writes.

| `sync_interval_us` | median ms | median write ms | server CPU µs per operation |
| --- | --- | --- | --- |
| 250 | 0.88, 0.93, 0.84 | 1.38, 1.46, 1.31 | 108, 108, 105 |
| 960 | 2.02, 1.65, 1.77 | 2.38, 1.97, 2.13 | 78, 73, 74 |
| 2,000 | 2.91, 2.80, 2.83 | 3.14, 3.06, 3.09 | 59, 56, 54 |

The p99.9 was 17 to 40 ms with each. Halving the CPU time triples the median. A server with its own cores and disk has no other use
for that time, so the default stays at 250 µs. `cluster up` shares both, and keeps 60 µs per server. A saturated loop has long turns anyway.

In 0.4, with `task-directories` on 16 servers, three alternating runs:

| Sync interval; turn interval, µs | Server CPU µs per operation | Median read, ms | Median write in the burst | Onset p99.9 |
| --- | --- | --- | --- | --- |
| **960; 480** | 68, 69, 68 | 1.5, 1.3, 1.3 | 2.8, 2.8, 2.8 | 10.6, 7.9, 8.9 |
| The same, and the slower backup gets entries only every 8 ms | 68, 64, 64 | 1.4, 1.6, 1.4 | 3.1, 3.7, 3.0 | 7.6, 12.5, 9.0 |
| 1,920; 480 | 63, 62, 61 | 1.5, 1.3, 1.3 | 3.6, 3.1, 3.1 | 9.5, 8.1, 12.7 |
| 1,920; 960 | 51, 46, 45 | 2.1, 2.1, 2.1 | 4.3, 4.2, 4.2 | 9.5, 10.1, 9.3 |
| 3,000; 1,500 | 38, 39, 36 | 3.0, 3.0, 3.0 | 6.0, 6.1, 6.0 | 13.8, 13.6, 14.1 |

Wrong guess: that syncs and the messages between replicas are the fixed cost. Halving the syncs saves a tenth, and sparing one backup a twentieth. The cost is per turn:
a wakeup with cold caches, and one send to each client process. So 30 µs would take turns about 2 ms apart, which would triple the median write and raise the onset. The defaults stay.

Batching cannot fix `BurstLatencyTest.HardLinksToFourInodesMeetBound` either. Its servers already send under 0.7 segments per link, and are bound by bytes: a link across shards logs about 1,000 bytes in three entries,
against 150 for a create. With two backups each, the simulated cost of those bytes and messages is about 90% of all eight servers' time. The request, the keys and the response each recur in an outbox and in a record.

## When to pace

One client with one create outstanding, on 16 servers with an interval of 960 µs:

| design | creates/s | median ms |
| --- | --- | --- |
| Always | 898, 893, 938 | 1.09, 1.09, 1.05 |
| Only while writes overlap | 1,125, 1,050, 1,183 | 0.82, 0.88, 0.79 |

The criterion resembles Nagle's: a replica's new entry is at least the fourth uncommitted one. A backup knows that from the commit index in
each message, so no message changed. Pacing then lasts for 50 ms.

That criterion alone was wrong, and the table of intervals was measured with it. Coalesced turns make few, larger entries, so a loaded shard
often had fewer than four in flight: at 2,000 µs each server made 640 syncs/s instead of at most 500. Syncs are now also paced whenever
turns are coalesced, which is while a shard holds eight replies.

Not built: pacing when recent syncs held several records. The slowest replica of a lone client's shard sees that too, and pacing would keep it so.
