# The latency of one call on an idle cluster

Figures are medians in µs from `call_latency_benchmark`, with four local servers on an otherwise idle 32-vCPU virtual machine, in three alternating runs.

## Problem

A create took 0.73 ms where one sync takes 0.12 to 0.17 ms, and a `stat` 0.29 ms for a few microseconds of work. A sequential program waits for each of them.
No timer is on the path: pacing and coalescing apply only under concurrent load. The time is in wakeups of idle cores, at about 45 µs each.

| Call | Threads that wake, in order | Floor |
| --- | --- | --- |
| `stat` | The library's thread, the primary, a backup, the library's thread, the caller | Three hops of about 15 µs with TLS, and two hand-offs: 55 |
| create | The library's thread, the primary, a backup, its disk thread (three times), its loop, the primary, the library's thread, the caller | Four hops and a sync: 200 to 250 |

## Options

| Option | Why not, or why |
| --- | --- |
| The loop writes the log itself, or submits the write asynchronously | Not built. A disk that hangs or stalls would stop heartbeats and reads, and `io_submit` can block too. |
| A lease for reads | [Unsafe under a stopped clock](bug-stopped-clock-breaks-lease.md). |
| The library's caller runs the event loop, as a mount's does | Not built. It would also help on a busy host, but callbacks, signals and `exit` rely on the library's own thread. |
| Every server polls when it has been active | Not built. Faster replies would keep the load from ever counting as concurrent, so a moderately loaded server would spin instead of batching. |
| **Poll only for a lone client, and only on idle cores** | Below |

- A client process is *lone* once no other has sent the server a request for 10 ms. The primary marks the Append of such a request for its faster backup, and sends that one first.
- `PollPolicy` polls for an event only if the previous one came within 2 ms. So a slow disk or network causes none.
- `IdleCoreMonitor` compares the runnable threads in `/proc/loadavg` with half of the cores that the affinity and the CPU quota allow. A busy host pays for one read of that file per 5 ms and thread, and only with a lone client.
  A backoff after preemption, as the mount had, notices a busy host only after it has delayed another thread.
- Polling counts as idle time, so the balancer does not see it.

## Each change

Each row adds to the one above.

| | create | `stat` | create after 0.2 ms of sleep | `stat` | create after 5 ms | `stat` |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3 | 702, 755, 734 | 283, 332, 288 | 710, 760, 753 | 263, 292, 281 | 863, 1,247, 942 | 387, 503, 376 |
| 0.4 without polling | 723, 751, 729 | 298, 368, 293 | 749, 774, 754 | 291, 342, 290 | 874, 1,028, 971 | 454, 571, 372 |
| The caller and the library's thread poll | 631, 640, 670 | 268, 209, 187 | 661, 684, 690 | 229, 227, 241 | 890, 915, 979 | 393, 439, 332 |
| The loops of the primary and one backup poll | 438, 436, 477 | 71, 83, 69 | 474, 500, 542 | 103, 79, 84 | 861, 920, 936 | 266, 437, 348 |
| **Their disk threads poll** | 379, 461, 413 | 72, 81, 86 | 450, 484, 444 | 91, 90, 75 | 911, 851, 800 | 486, 282, 328 |
| Rejected: both backups poll | 346, 423, 435 | 60, 77, 74 | 409, 421, 488 | 80, 95, 84 | 747, 900, 932 | 289, 411, 385 |
| Rejected: instead, the slower backup gets entries only every 8 ms | 395, 382, 433 | 64, 85, 76 | 407, 435, 474 | 77, 113, 129 | 710, 962, 933 | 346, 362, 333 |

The price is up to two cores on the client's host and two on each of two servers, while a lone client is active and those cores are idle.

## Polling for the log write

The write and the flush each woke the disk thread. While it may poll, it now submits the durable write through Linux AIO and polls for the result. The kernel issues the flush from the CPU that handled the interrupt.

| | create | create after 0.2 ms of sleep |
| --- | --- | --- |
| Blocking write | 413, 373, 388 | 404, 366, 400 |
| **Polled write** | 324, 331, 297 | 364, 340, 344 |
| An earlier series: blocking; polled | 396, 365; 340, 310 | 443, 377; 337, 325 |
| Rejected, no better: a polled write, then a blocking `fdatasync` | 329, 325 | 399, 337 |
| Rejected, because each commit would depend on one backup: polled, and the slower backup gets entries every 8 ms | 275, 321 | 315, 290 |

A killed process releases its directory only after a blocking write has ended, but an AIO write outlives it, and could overwrite a frame of its successor. So the thread locks the file first.
The kernel keeps that lock until the write ends, and a start waits for it. If the kernel refuses AIO, the write blocks as before.

## What remains

- A create is at 44% of 0.3's time. The replicas here share one disk, on which a bare sync takes 104 to 137 µs alone, and 179 to 237 µs beside two others. With four hops, that makes a floor of about 300.
- A call after a long pause gains only a tenth. Its first wakeups remain, and its caches are cold.
- The second shard of a rename or link does not poll, and neither does a server with two active clients.

## A slow server that was not

The new order of the sends changed the timing of `SlowServerTest.NothingMovesIfAllServersAreEquallySlow`, which then failed. 0.6 s after all disks had slowed down, each median of eleven intervals was the lowest of six slow ones:
59 ms for the primary's disk, and 6 ms for a backup whose first slow sync had begun late in its interval. Wrong guess: that the meters were just one interval apart. The next rank was 21 ms, because a sync outlasts an interval.
A replica is now compared with the upper quartile of the faster backup.
