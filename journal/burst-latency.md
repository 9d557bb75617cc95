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

The two parts were not measured separately there. Later, on one machine, with push built as well
(003f0b3, reverted; each logical client is sent its own message). Three alternating runs:

| design | 50,000/s: forwards per operation | onset p99.9 ms | 600,000/s: forwards | onset p99.9 ms |
| --- | --- | --- | --- | --- |
| on the forwarded reply only | 0.110, 0.093, 0.119 | 12, 13, 14 | 0.040, 0.041, 0.038 | 56, 68, 95 |
| also on every server's replies (kept) | 0.038, 0.043, 0.048 | 14, 13, 17 | 0.023, 0.022, 0.025 | 61, 57, 116 |
| push | 0.006, 0.007, 0.007 | 21, 16, 20 | 0.019, 0.019, 0.021 | 60, 57, 73 |

The third run at 600,000/s had a busy host. No design changes the latency much, now that a forward waits for
no commit. At 600,000/s every client has queued at the exporter within 33 ms, before any hint can arrive.
Push costs 20,000 messages per split, to idle clients too, and 125 logical clients shared each packet here.
Hints on replies cost no message and halve the forwards, which matters where packets are the limit.

## Coalescing turns

At 150,000 operations/s, 16 event loops used about 15 cores, and `sendto` was the largest item of the
profile. Starting turns at least half a sync interval apart, only while eight replies are outstanding,
went in together with the hints above: 95, 100, 99 µs per operation became 63 µs (one run).

A client read budget of 1.5 ms instead of 0.5 ms, one run each: onset p99.9 of three 600,000/s bursts
627, 169, 379 ms against 183, 217, 299 ms; pipelined creates 288,000 against 312,000/s. Kept, although
both differences are within the variation between runs.

## From 593 ms to 80 ms at 600,000 creates/s

A log of each proposal, split and finished export, beside the completions per 10 ms, showed four causes. Each
row below disables one fix in the final code; three alternating runs, the third on a busy host.

| disabled | onset p99.9 ms | relief ms |
| --- | --- | --- |
| nothing | 61, 57, 116 | 100, 50, none |
| Bursts of distinct clients skip the tree-walk delay, which the bulk load had armed | 136, 141, 198 | 300, 300, none |
| Forwards, offers, probes and grant requests skip output commit | 75, 80, 154 | 100, 150, none |
| A split queries all peers first. With stale reports each importer thought itself hot | 62, 67, 78 | 250, 400, 200 |

The fourth was the [handoff window](handoff-pipeline.md). Twice the sampling rate and 15 importers instead
of 12 were not measured alone. What remains of the onset is about 5 ms to detect, 10 ms to plan and export,
and then 20,000 stale requests at 2 to 3 µs each on the exporter. That is the floor for this design.

Wrong guess: that huge pages in the replayer would cut its 16 µs per operation. It stayed at 17.

## The CPU of the disk's interrupts

`write-rename` had onsets from 30 to 200 ms with an even load of 15,000 operations/s per server. The debug log
showed slow turns filling 100 ms of every 100 ms, as if one server at a time were slow, and the busiest
thread's profile contained block-layer completions. The disk has one queue, so one CPU takes all its
interrupts, and the scheduler leaves a busy loop there. Three alternating runs:

| | all 32 CPUs | without that CPU |
| --- | --- | --- |
| `write-rename`, onset p99.9 ms | 44, 98, 184 | 23, 23, 24 |
| `one-directory`, million creates/s | 1.21, 1.20, 1.06 | 1.64, 1.61, 1.68 |
| its longest write, ms | 360, 426, 367 | 59, 46, 39 |

Local clusters and benchmark processes now avoid that CPU. Before finding it I suspected page faults and the
balancer's moves, and changed the latter twice ([balancer](balancer.md#flat-directories)).

## Ancestors renamed under writers

After each rename four writes in five mispredicted their key, so they registered on one shard and travelled:
two commits. Re-anchoring on the server is unsafe, because a retransmission could not find the retry record.
The shard now answers the first attempt with the placement, and the client sends it again. Three runs:

| | relief ms | median write ms | cross-shard share |
| --- | --- | --- | --- |
| the transaction travels | 650, 250, none (busy host) | 6.0, 5.6, 9.5 | 0.22 |
| anchor correction | 0, 0, 0 | 3.6, 3.4, 3.5 | 0.04 |

The balancer still splits the empty range that the wrong anchors point to, about seven rows per rename.

## 64 servers

Three causes of writes above 300 ms, in the order found. Hints for 20,000 cold caches saturated the replayer
([range cache](client-range-cache.md)). The hottest directory of ten files was divided, because one sample in a
short-lived subdirectory disqualified it as a unit; its listings then took up to 730 ms and paused its writers.
With that fixed, the run's longest write went from between 217 and 1,952 ms (eight runs, busy host) to 147, 100
and 131 ms. The rest is the shared disk: a sync takes about 4 ms with 64 writers, so the median write is 7 to
10 ms, close to the 10 ms that defines relief.

| sync interval, turn interval (µs) | median write ms | server CPU µs |
| --- | --- | --- |
| 3,840, 1,920 | 7.4, 7.7, 7.6 | 30 |
| 2,000, 2,000 | 8.6, 8.4, 8.3 | 30 |
| 2,500, 1,250 | 7.5, 7.8, 7.3 | 33 |
| 1,000, 1,500 | 7.9, 7.3, 7.6 | 32 |
| 3,000, 1,000 | 7.5, 6.8, 7.0 | 35 |

Later, in three alternating runs at the default sync interval:

| turn interval, µs | longest write, ms | relief of the worse burst, ms | server CPU µs |
| --- | --- | --- | --- |
| 1,000 | 228, 178, 190 | 100, 300, 100 | 40 |
| 1,500 (kept) | 161, 155, 142 | 100, 100, 150 | 35 |
| 2,000 | 151, 210, 137 | 350, 400, none | 33 |

The longest write is in the first 0.2 s, while 20,000 caches are cold. That profile is flat; hints are a third of the replayer's time.
The median write stays at 8 to 9 ms, so a busy host still prevents relief. Not built: releasing reads before unrelated writes commit. It would not
shorten a write, and would add sends on a machine that is short of CPU.

## Migration, no balancer, and static hashing

[The runs of release 0.1](runs-of-0.1.md#migration-against-the-alternatives) have the table. Static hashing
(67093f2, reverted) places each directory by the hash of its path.

It is a stronger rival than expected. It needs no reaction, so its onset is as good or better, above all at
600,000/s and for hard links. It pays with a remote read for each `stat` of a directory, which raises the
background p99.9, and it cannot spread one directory at all; at 50,000/s that does not show, because one server
now takes that rate. For the same reason the balancer gains nothing on half of the workloads, and a single owner
needs a quarter of the CPU, since its batches are larger. Only migration handles a flat directory above one
server's capacity.

## Hard links

`hard-links` needed two or three splits in a row, because the four inodes had no accesses of their own until a split had made the links remote.
A log of the balancer's decisions showed the causes. Three alternating runs with bursts of 1 s; onset p99.9 in ms, of the worse burst:

| change | 50,000/s | 350,000/s |
| --- | --- | --- |
| Hot slots count as one share, and no cold range substitutes for an immovable slot | 75, 73, 66 | 843, 514, 626 |
| Also: a linked inode is an access, and 200 samples without a listing make a small directory divisible | 46, 48, 40 | 643, 331, 370 |

The first row's two changes were not measured apart from the earlier code (78 and 635 ms in another series). The new accesses had two side effects, each seen
in one trace and fixed without a measurement of its own. They diluted the share of distinct clients, so the delay for tree walks applied, and their lack of
records made every directory look cold.

Tried without a gain, at 350,000/s:

- A saturated importer declines whatever its rate: longest write 545, 440, 591 ms, against 599, 469, 512.
- A prefaulted reserve of the heap's size instead of a quarter: 611, 529, 491 ms, against 817, 461, 567. Page faults were 47% of the slowest turns on a machine
  whose host takes free pages back, but not on the measuring machine.
- Reading 32 KiB instead of 256 KiB per shard connection: 438, 450, 521 ms, against 545, 440, 591.

## A turn for replication

Under load a turn takes 2 to 3 ms. An acknowledgement that was read at its start took effect only at its end, at each of three hops of a commit. After
requests have taken 300 µs, replication input now ends its turn before any request is read. Median write in ms, six bursts each:

| | one turn | separate turn |
| --- | --- | --- |
| `creates`, 800,000/s | 9.8 to 17.8, median 11.7 | 9.0 to 10.2, median 9.7 |
| `write-rename`, 250,000/s | 20.7 to 42.5, median 26 | 17.9 to 27.1, median 23 |
| `hard-links`, 350,000/s | 37 to 79, median 55 | 42 to 69, median 57 |

CPU per operation and the longest write did not change. Longer intervals (2,000 µs between syncs, 1,500 µs between turns) saved a quarter of the CPU time, but raised every median.

## What remains above one server's capacity

**The roofline is the machine.** With the balancer off and ten batching client processes, one server completes (one run each) 278,000 `creates`/s, 155,000 of `task-directories`,
84,000 of `write-rename` and 199,000 of `hard-links`. Three times that is 0.7 to 1 million calls/s. At 21 µs of server and 10 µs of client CPU per call,
32 vCPUs pass about 1.1 million. There all 16 loops are 85 to 100% busy with a flat profile, a call takes 15 ms, and a client that makes 60 calls/s queues behind itself.

| longest write, ms; bursts of 1 s | |
| --- | --- |
| `write-rename` at 150,000, 200,000 and 250,000/s | 71 to 89; 102 to 348; 261 to 704 |
| `hard-links` at 200,000, 250,000, 300,000 and 350,000/s | 153 to 169; 150 to 226; 296 to 529; 440 to 591 |

**`hard-links` has no relief at 180,000/s,** although no write takes over 132 ms. Once it is spread, a link or unlink takes two commits of 4 to 5 ms. One commit would need
provisional writes ([transactions](transactions.md)).

**`ancestor-rename` has no relief at 250,000/s.** After each rename, the next request of all 20,000 clients goes to the owner of the predicted range, which takes about 50 ms
to correct them. Wrong guess: that splitting this empty range was the cause. Not counting misrouted requests as accesses gave longest writes of 89, 90, 81 ms at 350,000/s, against 98, 95, 76,
and no relief either. [Pushing the new path](hint-push.md) later gave relief, and so did [shorter commits](commit-latency.md#on-a-quiet-host) for `hard-links`.

**`steady` is slower with the balancer,** whose roofline is the same run without it: a median of 1.77, 1.72 and 1.83 ms against 1.60, 1.55 and 1.72, and a p99.9 of 8.0, 4.5 and 9.1 ms against
4.9, 3.6 and 8.6. No range moves after the first 2 s. The two runs also differ in their layout: without the balancer one server takes all 100,000 operations/s, and with it they are spread,
after 7 to 20 moves inside the measured time. The cost of each difference was not measured.

A higher threshold for a split avoids those moves, but delays the reaction to a burst. Three alternating runs on a second machine, with 1 to 12 s of steal time:

| `min_hot_rate` | `steady`: median, ms | p99.9 | moves | `write-rename`: onset p99.9, ms |
| --- | --- | --- | --- | --- |
| 1,000 (kept) | 2.54, 2.46, 2.45 | 8.8, 9.0, 14.7 | 3, 7, 13 | 33, 37, 30 |
| 50,000 | 2.22, 2.45, 2.21 | 6.8, 9.3, 6.6 | 1, 0, 0 | 35, 58, 39 |
| Balancer off | 2.11, 2.32, 2.04 | 6.9, 10.4, 8.9 | 0 | |

The low threshold stays: the onset matters most, and a machine on a slow network never receives 50,000 requests/s.

## Other sizes and seeds at 350,000 creates/s

Three runs with new seeds and bursts of 1 s, to find cases that the balancer had not been tuned to:

| workload | longest write, ms | relief, ms |
| --- | --- | --- |
| `flat-populated` with 20,000 and 100,000 files | 96, 102, 68; 83, 90, 89 | 0 to 100 |
| `populated-tree` with 20,000 and 100,000 files | 104, 115, 107; 78, 119, 104 | 0 to 100; none in one run on a busy host |
| `ancestor-rename` | 116, 92, 110; 328 in one run on another machine | none |
| `task-directories` from only 2,000 clients | **390, 390, 363** | none |

The last was not profiled. Each client then makes over 250 calls/s, one at a time, so a call of 4 ms would already make it queue behind itself.

The first version of the division by hot slots gave one importer two inodes, which `SpreadsBurstAndThenStopsMigrating` caught. An importer now
declines a further slot that would take it farther from its quota.
