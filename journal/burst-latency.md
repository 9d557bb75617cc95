# Burst latency on one machine

Figures are from a 32-vCPU virtual machine that ran nothing else, on a shared host. The time that its
vCPUs waited for the host varied between 1 and 200 s per run, which moves latencies more than most
changes below. Three values are three runs.

## Baseline

The tag `baseline` is commit 0e20cb6, the first on which the demo was measured to hold its bound:
longest write 36, 28, 164 ms outside the failover and 55, 53, 54 ms with it; no wrong answer; fsck clean.

| `scripts/bench.sh` | baseline, quiet host | baseline, busy host | c63a2d8, alternating with the latter |
| --- | --- | --- | --- |
| `task-directories`, onset p99.9 ms | 184, 132, 216 | 12,845, 356, 59 | 96, 99, 33 |
| forwards per operation | 0.28, 0.30, 0.27 | 0.45, 0.34, 0.24 | 0.05, 0.05, 0.04 |
| server CPU µs per operation | 101, 103, 103 | 87, 70, 90 | 57, 64, 60 |
| `move-small`, longest write ms | 93, 74, 88 | 119, 108, 72 | 51, 37, 38 |
| `pipelined`, thousand creates/s | | 111, 95, 112 | 191, 290, 262 |

## Listings that collapsed

The first 16-server runs had writes of 27 and 32 s in two runs of three. The balancer had split a small
hot directory. Its listing is atomic, so each reader failed three double reads and then took an exclusive
lock; at 130 listings/s the queue never drained.

1. Readers now share one gather per query, and a failed read pauses the directory's writers for two
   round trips, without a lock or a log record. The stalls disappeared on one machine.
2. On separate machines they came back (26 s). Round trips of 20 ms outlasted the pause's 40 ms timeout,
   and transactions that held a lock elsewhere passed through it. With a 240 ms timeout, pausing those
   too, and one fallback per gather: 3.9 s. The slowest calls were still listings of one directory.
3. The balancer now keeps a directory of up to 1,024 entries whole unless it dominates a saturated
   server. Not measured again on separate machines.

## Page faults

The first touch of memory cost 3 µs per 4 KiB, and 11 µs with fresh huge pages (up to 9 ms per fault); a
random load cost 642 ns with small pages and 367 ns with huge ones (one run, loaded machine). So huge
pages alone would stall the event loop, and a thread touches them ahead of the allocator. This is part of
the baseline and was not measured by itself. Wrong guess: that it would fix the 100 ms move. It did not.

## Handoff window

The longest write of a move was nearly its duration, with no slow turn or sync in the debug log:
forwarded requests and grant replies queue behind the handoffs in flight. A window of 256 KiB instead of
1 MiB, together with batched execution, took it from 93, 74, 88 ms to 39, 34, 67 ms at about the same
duration. Reading 256 KiB instead of 64 KiB per server connection changed nothing (77 and 74 ms against
76 ms). The rate is the window divided by two paced commits. Untried: a separate connection for handoffs,
which would allow a large window without the queue.

## How clients learn of a move

| design | forwards per operation, 64 separate servers, one run each |
| --- | --- |
| 25 rows on the forwarded reply | 0.24 |
| 129 rows for a cold cache, and hot moves on every server's replies | 0.03 to 0.05 |

The two parts were not measured separately, and push was not built.

## Coalescing turns

At 150,000 operations/s, 16 event loops used about 15 cores, and `sendto` was the largest item of the
profile. Starting turns at least half a sync interval apart, only while eight replies are outstanding,
went in together with the hints above: 95, 100, 99 µs per operation became 63 µs (one run).

A client read budget of 1.5 ms instead of 0.5 ms, one run each: onset p99.9 of three 600,000/s bursts
627, 169, 379 ms against 183, 217, 299 ms; pipelined creates 288,000 against 312,000/s. Kept, although
both differences are within the variation between runs.

## What remains

- The balancer usually decides 7 to 12 ms after the onset. Afterwards single importers saturate and split
  again, because a cut may be half a share from its quantile. Disabling the tree-walk filter made no
  clear difference.
- At 600,000 creates/s the servers alone need about 20 of the 32 cores.
- With 64 servers the longest write is in the first 0.3 s, when 20,000 cold caches start at full rate.
- One run each at 0ade11c, onset p99.9 / longest write in ms: `flat-empty` 21/36, `flat-populated` 50/64,
  `populated-tree` 97/153, `purge` 73/133, `hard-links` 124/163, `ancestor-rename` 121/175 (no relief:
  after each rename every client mispredicts its anchor once). Directory renames: 186,000/s.
- Not done: static hashing as a comparison, CephFS in the same run, io_uring, separate network threads,
  and handing over requested names ahead of the cursor.
