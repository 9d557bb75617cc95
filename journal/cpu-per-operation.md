# CPU per operation

Every timing comes from a shared 32-core virtual machine with a load average of 30 to 80, where the same binary varies by a factor
of two. Instruction counts (callgrind, 1,500 directories, 12,800 operations) and log sizes do not depend on load.

## Problem

One shard made about 180,000 pipelined creates/s, or 5.5 µs each on the primary's thread. The target is 400,000. The profile was flat.
A create took 17,200 instructions in the state machine, more than half of them in the store, and 5,500 on each backup.

**The target is reached only on a quiet host:** see [the last series](#inlining-and-the-path-cache). After the first series, a create took
13,200 and 4,500 instructions, and a cluster used about 15% less CPU for it.

## Roofline

These are estimates for one create on the primary, with 10,000 active directories.

| part | basis | time |
| --- | --- | --- |
| Memory | About 45 cache lines (entry leaf, directory time, retry record, path cache) at 12 to 15 ns when overlapped | 0.6 µs |
| Instructions | About 4,000 for a fully specialized create, at 8 per ns | 0.5 µs |
| TLS, TCP and wake-ups | A quarter of the thread's samples in a cluster profile | 1.2 µs |

So 2.5 µs needs both a state machine near its floor and fewer system calls per operation.

## Earlier steps

`shard_benchmark`, one run each, creates/s:

| step | 1 directory | 10,000 | 200,000 |
| --- | --- | --- | --- |
| Initial | 241,000 | 115,000 | 75,000 |
| Encoding in one append | 281,000 | 173,000 | 113,000 |
| Prefetched batches of 32, with a path cache that reuses prefixes | 296,000 | 247,000 | 216,000 |

## Each change

Each row adds one commit. Times are ns per create into 10,000 directories: median (range) of nine runs that alternated on one core.

| change | instructions: primary, backup | cross-shard rename: both primaries | log bytes | primary ns | backup ns |
| --- | --- | --- | --- | --- | --- |
| Before | 17,245; 5,504 | 74,364 | 247 | 3740 (3126-5160) | 1308 (1044-1579) |
| 1. One leaf search for a prefetch, a read, the undo and the write; cheaper splits | 14,575; 4,726 | 66,136 | 247 | 3278 (1948-4210) | 1219 (668-1446) |
| 2. Encoding directly into buffers; long varints by words | 13,527; 4,787 | 63,075 | 247 | 3259 (2239-4198) | 1172 (866-1364) |
| 3. Inline hash and chunked buckets for retry records | 13,123; 4,536 | 62,223 | 247 | 3414 (2382-4233) | 1203 (929-1415) |
| 4. Three-way path cache; prefetch of change buckets, second paths and uncached parents | 13,003; 4,518 | 63,337 | 247 | 2915 (1892-3932) | 1113 (803-1376) |
| 5. Retry records without the implied handle; retry keys outside prefix compression | 13,133; 4,458 | 63,511 | 155 | 2795 (1818-3353) | 1162 (786-1665) |
| 6. At most 60 records per leaf; spare space after a compaction | 13,163; 4,458 | 62,861 | 155 | 2688 (1928-3262) | 1097 (808-1664) |
| 7. Prefetch for unlocks, completions, listings and rmdir | 13,158; 4,457 | 64,149 | 155 | 2234 (2002-2827) | 983 (833-1081) |

Change 7 does not affect creates, so its difference from change 6 shows the noise. An earlier series of five runs, not on one core,
gave medians of 4150, 4041, 3839, 3474, 3304, 3158, 3147 and 3325 ns.

A last change removed copies from listings, and grows a leaf that has little garbage instead of rebuilding it. A listing of 10 entries
went from 27,511 to 23,129 instructions and a link from 30,510 to 29,716. Neither gain was visible in the times.

## Every operation

The primary's µs per operation, before → after change 7: medians of five alternating runs for the small tree, and of three for the large one.

| operation | 100,000 files | 1,000,000 files | backup, small tree | log bytes |
| --- | --- | --- | --- | --- |
| create | 4.7 → 2.9 | 4.8 → 4.6 | 1.7 → 1.2 | 247 → 155 |
| create at depth 30 | 5.9 → 4.4 | | 2.1 → 1.6 | 628 → 285 |
| stat | 2.4 → 1.6 | 2.6 → 1.4 | | |
| readdir of 10 entries | 5.4 → 4.5 | 4.5 → 5.0 | | |
| rename in one directory | 9.4 → 7.8 | 8.5 → 7.1 | 3.5 → 2.4 | 281 → 267 |
| first link of a file | 10.7 → 7.8 | 13.6 → 7.9 | 4.7 → 3.4 | 413 → 391 |
| unlink | 6.0 → 4.3 | 4.3 → 2.9 | 1.8 → 1.1 | 132 → 118 |
| mkdir | 6.4 → 4.6 | | 2.5 → 1.7 | 344 → 313 |
| rmdir | 5.8 → 4.9 | | 1.7 → 1.3 | 132 → 118 |
| setxattr | 6.0 → 5.1 | | 1.9 → 1.4 | 209 → 195 |

The two trees ran at different times, so only the figures within a cell are comparable. A cross-shard directory rename went from 7.8 to
7.1 µs on both primaries together, and from 1,040 to 1,010 log bytes. A full page of a directory of 200,000 entries costs 135 to
145 ns per entry, and one of 2,000,000 entries about 220 ns, both unchanged. After the changes, `canopy bench load` with 1,500,000
files reports 124 resident bytes per file and replica.

## Clusters

`canopy bench peak` with three servers and 4,096 outstanding requests, three alternating runs of 2 s. CPU is summed over the servers.

| kind | operations/s before | after | CPU µs before | after |
| --- | --- | --- | --- | --- |
| `create --shard 1` | 115k, 134k, 111k | 165k, 152k, 128k | 15.2, 13.8, 13.1 | 11.7, 11.1, 11.7 |
| `rename-file` | 63k, 62k, 68k | 72k, 61k, 69k | 42.9, 43.3, 42.0 | 38.0, 39.8, 37.9 |

With eight servers and 12,288 outstanding requests (one run each): 121,000 file renames/s, 102,000 directory renames/s, and
315,000 creates/s into one directory. In that last run 452,000 records migrated.

## Compiler settings

| setting | instructions per create: primary, backup |
| --- | --- |
| `-O2` | 13,158; 4,457 |
| The in-memory store as one translation unit | 12,983; 4,396 |
| The same with `-O3 -fno-plt` | 12,548; 4,133 |
| `-O3 -fno-plt -flto` everywhere | 12,917; 4,170 |

With the last setting a create took 2821 ns (2108-4523) against 3276 (2311-4840), and a cross-shard rename 9174 (6160-18357) against
8189 (6402-23193). That is inconclusive, and link-time optimization repeats code generation for every program, so the build stayed at `-O2`.

On an otherwise idle machine, in alternating runs (thousand creates/s):

| setting | `shard_benchmark` | `pipelined`, first series | second series |
| --- | --- | --- | --- |
| `-O2` | 494, 354, 486 | 257, 236, 236 | 310, 407, 352, 292 |
| `-O3 -fno-plt -flto` everywhere | 485, 483, 496 | 277, 288, 258 | |
| The same for the server's layers only | | | 307, 273, 314, 358 |
| Everywhere, with a profile of `shard_benchmark` | 561, 571, 538 | | |

The first series suggested 12%, but its two binaries were some commits apart, and the second did not confirm it. The link of the
third setting took a minute on a busy machine. A profile gains 15% on the benchmark that it was trained on, but needs two builds and a training
run, and was not measured in a cluster. Link-time optimization was adopted [later](#inlining-and-the-path-cache), with other inlining limits.

## The pipelined rate with sender threads

[Sender threads](network-threads.md) took the rate from about 270,000 to about 340,000 creates/s. **400,000 is still missed**, except in
single runs on a quiet host.

| attempt | thousand creates/s without | with | kept |
| --- | --- | --- | --- |
| Sender threads | 291, 267, 233 | 310, 407, 352 | yes |
| The balancer backs off from a pinned hot spot (6.5% of the thread, then 1.3%), with the next row | 235, 277, 256 | 222, 274, 289 | yes |
| Write prefetch in the reply and log buffers; prefetch of colliding retry records (under 2% in the profile) | | | no |
| The loop pinned to one vCPU | 257, 236, 236 | 183, 306, 206 | no |
| 16,384 outstanding requests instead of 4,096 | 386, 325, 340 | 350, 392, 321 | no |

A first run with the deeper queue gave 479,000, which was the host and not the queue. With 1,024 outstanding, one run gave 239,000.
The clients are about 12% busy, and the shard's thread is saturated:

| part of the thread | share |
| --- | --- |
| Entry and directory time: prefetch, search, write, undo | 33% |
| Paths, permissions and the new inode | 18% |
| Retry record | 10% |
| Decoding and starting a request; encoding its reply | 10% |
| `recv`, decryption and waking other threads | 8% |
| End of the turn: log entry, replication, releasing replies | 7% |
| Allocator | 3% |

The state machine alone takes 2.05 µs in `shard_benchmark`, a limit of 490,000/s. Its 14,000 instructions have no function above 8%. Reaching
the target reliably needs a profile-guided build, or a create that bypasses the general transaction driver.

## Inlining and the path cache

Alternating runs could not resolve 3% on this host, and the machine has no performance counters. So both versions of `shard_benchmark` ran
**at the same time on one core**, timed by their threads' CPU clocks. Both then meet the same neighbours, and equal binaries agree within 1%.
Each figure is the ratio of new to old time: the median (range) of seven or nine such pairs. Single-shard operations use 10,000 directories.

| change, by itself | create | cross-shard rename | kept |
| --- | --- | --- | --- |
| `-flto -fno-plt` | 1.01 (0.99-1.03) | 1.03 (1.02-1.04) | no |
| Higher inlining limits and `-fno-plt`, without `-flto` | 0.96 (0.92-1.00) | 0.94 (0.92-0.96) | |
| Both, for the seven layers of the request path | 0.88 (0.86-0.98) | 0.90 (0.89-0.91) | yes |
| Both everywhere, with `-O3` | 0.85 to 0.92 in three series | 0.89 to 0.91 | no: the same as `-O2` |
| `-flto` with a profile of the benchmark | 0.91 (0.89-0.94) | 0.90 (0.88-0.92) | no |
| One reading of the wall clock per batch | 0.97 (0.94-0.99) | 0.98 (0.98-1.00) | yes |
| A block search in two rounds of eight comparisons | 0.97 | 0.98 | yes |
| One lookup per retry record; prefetch of its chain | 1.00 | 1.00 | yes: 4.3% to 1.2% of a cluster's profile for the lookup |
| Only traversable records invalidate cached paths | 1.02 (1.01-1.04) | 0.98 (0.97-1.00) | yes: see below |
| Batches of 16 tasks instead of 32 | 0.99 (0.98-1.07) | | yes: 0.97 for a rename in one directory |
| Batches of 64, with 1,024 route hints | 1.06 (1.04-1.09) | | no |
| Inline copies of 8 to 64 bytes instead of `memcpy` | 1.01 (0.98-1.02) | 0.99 (0.99-1.00) | no |
| Inline comparisons instead of `memcmp` | 1.01 (0.97-1.04) | 1.01 (1.00-1.03) | no |
| Long varints written without a loop | 0.99 (0.97-1.02) | | no |
| No allocation for access keys and message bodies; later prefetch of path strings | 1.01 | 1.01 | no |
| No prefetch step below the root; later prefetch of path strings | 1.00 (0.96-1.04) | | no: 1.07 for a rename in one directory |
| Large leaves grow by 1,024 bytes instead of 512 | 0.98 (0.97-1.00) | | no: an estimated 5 more bytes per file |

A figure without a range is the quotient of two medians. The earlier conclusion that link-time optimization gains nothing was right only for
GCC's default limits, under which it inlines almost nothing. The guess that 55 calls of `memcpy`, 17 of `memcmp` and four allocations per create
were worth removing was wrong: their samples are cache misses, which only move elsewhere.
The link takes 70 s of CPU time for each of two programs, and compiling the seven layers about 15% longer.

**The path cache** was nearly useless to any mutation but a create. Each write or lock of an existing record invalidated one of 16,384 buckets,
and a path depends on one bucket per component, so resolution was a fifth of a rename. Now only directories, symlinks and references to
them are tracked. A resolution that has read any other record is not cached, so this cannot miss a change. By itself: rename 0.84 (0.81-0.85),
link 0.84 (0.81-0.87), unlink 0.70 (0.69-0.73), setxattr 0.73 (0.69-0.77).

All kept changes together:

| operation | primary | backup |
| --- | --- | --- |
| create | 0.89 (0.78-0.93) | 0.96 |
| create in one directory | 0.84 (0.82-0.86) | 0.91 |
| stat | 0.95 (0.89-1.03) | |
| rename in one directory | 0.72 (0.60-0.78) | 0.89 |
| first link of a file | 0.73 (0.70-0.79) | 0.94 |
| unlink | 0.62 (0.59-0.68) | 0.91 |
| mkdir | 0.86 (0.81-0.93) | 0.90 |
| rmdir | 0.91 (0.89-1.00) | 0.95 |
| setxattr | 0.63 (0.62-0.69) | 0.92 |
| cross-shard file rename | 0.87 (0.82-0.89) | 0.91 |

Clusters on the otherwise idle machine, in alternating runs (thousand operations/s):

| `scripts/bench.sh` | before | after |
| --- | --- | --- |
| `pipelined`, before the batches of 16 | 298, 357, 290 | 380, 391, 306 |
| `pipelined` | 434, 344, 271, 347, 290 | 451, 342, 342, 460, 409 |
| `rename-file` | 291, 274, 263 | 274, 261, 289 |

One pair of runs of `write-rename@350000` and of `hard-links@350000` showed no clear gain: median writes of 489 → 397 ms and 215 → 153 ms, but
longest writes of 2,155 → 3,712 ms and 885 → 950 ms, and no relief.

The last series of `pipelined` has a median of 409,000 creates/s, but **five of the eight runs miss 400,000**. `rename-file` shows no gain; the state machines are
only a quarter of its 39 µs of server CPU. Of the loop in `pipelined`, prefetching takes 14% (mostly waiting for memory), the store's writes 13%, the end
of the turn 9% and system calls 7%. Not built: executing one shard's requests on two threads, and a
write-back cache of directory times, which take an estimated tenth of a create.

## Wrong guesses, and what is left

- Running both versions at once on different cores made the new one look up to 70% slower. The cores differ that much under load;
  alternating on one core removed the bias.
- The retry record looked like the cause of the rename's log volume, but it was 3% of it. The rest is keys, repeated in locks, outboxes and redo.
- Not tried: a client read budget above 500 µs. The kernel is 17% of the primary's thread, mostly per turn, but longer turns would delay handoffs.
- Not tried: a write-back hash table for directory times. It would save one of two tree descents, but each handoff would have to flush it.
- Not tried: listings that decode only the inode number and mode. Decoding is a quarter of a full page's time.

## Many servers without batches

With 16 servers at 100,000 operations/s, the sender threads, the TLS record layer and the new pacing together gained only 4%:
81.4, 73.3, 71.1 µs of server CPU per operation became 78.6, 69.4, 69.7 µs in alternating runs. Clients went from 26.5, 25.4, 24.5 µs to 23.5, 22.0, 22.9 µs.

A turn there serves about three operations. The disk thread takes a fifth of the CPU time. Of the loop's, sends take 25%, receives 12%,
waking the disk thread 5% and executing requests 14%. What reduces that is fewer turns, at the price of [latency](sync-pacing.md):
64 servers at 450,000 operations/s, whose turns are four times as far apart, need 35 µs.

Pinning each of the 16 servers to two cores took 84.8 and 81.7 µs to 79.3 and 74.0 µs. It was not kept, because it would confine a hot
server's threads. Not built: shipping entries to the second backup in larger batches, which would save an estimated eighth of the messages
but make each commit wait for one particular backup.

## 0.2 against 0.1

Three alternating runs of 09a7edf and 2605982 gave 84,000 instead of 105,000 creates/s in `single`, 322,000 instead of 392,000 in `pipelined`, and 67 instead of 55 µs per operation
in `task-directories`. The ranges do not overlap. [Another entry](cpu-regression.md) has the causes.
