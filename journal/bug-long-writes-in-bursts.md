# Writes exceed 300 ms in some bursts (open)

**In 0.4,** the bound is still missed [on separate machines](where-the-time-goes.md), in [a tree that one shard holds](deferred-trees.md#real-processes), with [hard links to a few inodes](hot-inodes.md), and with
[some faults in a burst](failover-in-a-burst.md#what-remains). The rest describes release 0.3.

Found by the benchmarks: [populated directories](populated-directories.md), [hard links](burst-latency.md#hard-links), and a [fault during a burst](burst-series.md).

| Case | What a simulation shows |
| --- | --- |
| A populated directory on one shard | The split starts at the first writes, and all its handoffs leave within 100 ms. The old owner then forwards 4,500 requests/s for half a second, while the importers hold requests until the handoffs arrive. No timeout is involved before the bound is missed. |
| Hard links to four inodes | The split is as early, and further splits by heat follow. Each inode gets 3,000 links/s, above the 2,500 requests/s of its server, and cannot be divided. |
| A pause, kill or power loss 2 to 80 ms into a burst (2.4 to 4 s on real machines) | A power loss of the first owner after 30 ms, on servers with 2,500 requests/s, gives 840 ms. The seconds are not reproduced: 28 runs with 8 servers, failing the first owner, an exporter or an importer, had longest writes of 66 to 528 ms. The cases of 3 and 4 s are attributed to a [repaired relay](fault-series.md#three-faults-of-the-relays). |

The first two are limits of capacity; [moving slots ahead of the cursor](populated-directories.md#why-slots-ahead-lost) was slower. A forwarded request that waits for over a second is still repeated,
because its client cannot tell it from a lost one.

Traces of the two tests show no held message, backoff or unfair queue:

- **Populated.** All writes of the first 0.6 s end together, at about 0.9 s. A simulated server receives 6.4 MB/s, and each backup of the old owner must receive the handoffs of all 20,000 files, roughly 4 MB, before they leave.
  With 5,000 files the longest write takes 331 ms instead of 951 ms.
- **Hard links.** No request is retransmitted. The longest latency grows steadily to 928 ms, while the shortest stays below 75 ms. At 8,000 links/s it levels off, at up to 392 ms.

**`many-processes` runs out of CPU time.** Nine runs of 2ce281c on an otherwise idle machine with 32 vCPUs sampled `/proc/stat` and the `schedstat` of each server's main thread
every 0.5 s, and matched the samples with the history of `bench replay`. The servers logged at debug level, and steal time was up to 21% of a sample.

| `LOAD_PERCENT` | Longest write of each run, ms | Writes over 300 ms | Least idle time of a sample during the load |
| --- | --- | --- | --- |
| 5 | 145, 107, 84 | 0 | 18% |
| 10 | 146, 194, 191 | 0 | 11% |
| 25 | 1,081, 1,753, 821 | 5,063, 24,313, 2,092 | 3% |

Every slow write was due in a sample with at most 7% idle time and over 190 runnable threads, in which the median server waited 280 to 410 ms for a CPU. On average such a write
was queued for 180 to 290 ms in its client, and its call took another 180 to 215 ms. The controllers logged no failover in those three runs. Single requests were not traced through the servers.

**Two pauses add up.** A listing whose shard stalls pauses writes for 240 ms, and a backup command that stalls holds replies for 250 ms. A write that meets one after the other misses the bound.
Halving both would fail listings and backups on slow networks. The single writes of 1,117 ms [during a checkpoint](full-size.md#not-explained), 524 ms [in a spread directory](populated-directories.md) and 7.5 s with ACLs remain
unexplained; they were not measured again.

**Tests.** `BurstLatencyTest.HardLinksToFourInodesMeetBound` and `PowerLossOfSuccessorMeetsBound` are expected to fail. [A busy owner's failure and two pauses](failover-in-a-burst.md) are fixed. So is a populated directory, by [deferred entries](deferred-entries.md).
