# The CPU time that 0.2 had lost against 0.1

## Problem

At 2605982 the main job on one machine took 21% more server CPU time per operation than 0.1, and one shard's peak rates were 18 to 20% lower. Only libssl's 6 to 8% were attributed.

## Method

The machine has no performance counters and was shared. So instructions come from callgrind, and profiles and system call counts from two clusters of six servers that ran
**at the same time**, one per build, with the main job's load per server. Rates and CPU times come from another machine that ran nothing else, three alternating runs.

Sampling single processes inflates `finish_task_switch`, because each switch reprograms a timer. The profiles sampled all CPUs instead.

## Causes

| cause | evidence | share of 0.1's CPU time | now |
| --- | --- | --- | --- |
| More sends, because reads no longer leave with the commits | 192,000 → 243,000 to clients and 171,000 → 194,000 between servers, with or without the relay. The median call went from 3.0 to 2.1 ms. | 3 to 4% in `send`, more with TLS and on a quiet machine | Remains |
| libssl's records | Samples in libssl and libcrypto | 5% | Remains |
| libssl allocates 17 KB per record, and jemalloc trims a thread's cache after every 64 KiB | Samples in jemalloc: +64%, then +15% | 2.5% | Every 16 MiB |
| Each relayed read armed a timer and called `getsockopt` 100 ms later | Samples, and 170,000 more system calls of all kinds per 406,000 operations | 1.3% | One check per client and 10 ms |
| The burst policy sorted its samples again and again for a directory that stayed hot | Samples | 1 to 3%; 8% of the loop in `single` | See [the split](burst-split.md) |
| The loop blocked on a session's mutex, and inside glibc's `notify_one` | Futex waits of the loop in `pipelined` | Not measured | It reads other connections first; a semaphore |

| instructions on the primaries | 0.1 | before | after |
| --- | --- | --- | --- |
| Create | 11,610 | 12,479 | 12,252 |
| Cross-shard directory rename | 58,400 | | 64,200 |

A create paid about 300 for the limit on colliding names, 230 for deltas and the tables of the read bypass, and 50 for the assertion of ownership. Hashing only a slot's last word, an inline size check before a delta and a look at the
separators instead of two rank queries took 227 off. A rename pays most for decoding each channel batch twice, which keeps a later release's fields from being dropped.

Wrong guesses: the extensible encoding and the turn budget. Decoding a request takes fewer instructions than in 0.1, and the budget shows in no profile.

The fixes were timed only together, with a temporary limit on the sorting:

| | 0.1 | before | after |
| --- | --- | --- | --- |
| `task-directories`, CPU µs | 53.7, 52.9, 52.4 | 65.8, 64.9, 65.7 | 63.6, 62.8, 60.9 |
| `single`, thousand creates/s | 106, 120, 116 | 102, 92, 97 | 107, 99, 105 |
| `pipelined`, thousand creates/s | 375, 417, 395 | 329, 368, 354 | 362, 351, 370 |

## A second look, at 04b4e75

An idle machine still showed 65 against 55 µs in `task-directories`, 84,000 against 104,000 creates/s in `single`, 333,000 against 377,000 in `pipelined`, and 202,000 against 253,000 in `rename-file`.
The commit `baseline` (0e20cb6) had onsets of 126, 137 and 84 ms in that series, and 101 µs. The evidence below is from concurrent clusters on a loaded machine, so only its shares and counts are valid.

| cause | evidence | change | after, by itself |
| --- | --- | --- | --- |
| The heat policy sorted five lists of samples every 16 ms for a pinned hot spot. The backoff that had prevented this was gone. | 11% of the loop's samples in `pipelined`, against 2% in 0.1 | No evaluation while three quarters of the load are pinned | No longer among the 60 largest functions |
| The burst policy read 1,024 cold samples in each window for a directory that stayed hot | 3% of the loop in `single`, 0.9% of the main job | It remembers such a directory for 50 ms, and prefetches samples | Not measured; with the first row, the balancer is 2% of the loop in `single`, and 3% in 0.1 |
| Replies to distributed mutations went through their entry servers above 2,000 a second, also for a pipeline. The extra hop halved the batches. | 0.035, 0.037 and 0.041 syncs per rename, against 0.019, 0.021 and 0.022 | Three or more replies for one process in a turn go directly | 0.022, 0.024 and 0.024 |
| Each sync formatted its segment's name and hashed its seed, as in 0.1 | 0.5% of the main job's samples | Once per segment | Not measured |

Wrong guess: that the renames had lost their rate to instructions. Those explain 13% of the state machine, which is a quarter of the CPU time.

| per operation | 0.1 | 04b4e75 |
| --- | --- | --- |
| Instructions of a create; a stat; a cross-shard file rename (`shard_benchmark`) | 11,640; 7,340; 56,000 | 12,580; 7,750; 63,400 |
| System calls in the main job, 6 servers | 1.41 | 1.32; 1.20 without the relay of reads |
| Of those, sends | 0.42 | 0.48; 0.45 |

Tried and dropped, with four clusters at once on seven cores; equal binaries differ by up to 4% there:

| build | CPU µs in four runs |
| --- | --- |
| 0.1 | 36.0, 37.7, 41.9, 38.5 |
| With the first two changes | 40.2, 37.3, 40.6, 39.8 |
| And link-time optimization of `replication`, `balancer` and `io` | 39.4, 39.8, 38.1, 39.2 |
| And the program's code in huge pages | 43.1, 35.4, 41.6, 41.2 |

What remains is libssl, the additional sends, and 6 to 13% more instructions. The sends buy a median call of 1.0 instead of 1.8 ms under a steady load.
Where each client is a host, a reply takes one send in both releases.

The manual's simulated onsets are from the code with these changes; "0.1" there is 54f4344, which has 0.1's
balancer, shards and client, and the first version of the simulator's packet costs.

## After the changes, at b6967a7

An idle machine, three alternating runs, in run order. The build has the four changes above, the [fix of the burst split](populated-directories.md#the-burst-split-undid-the-spreading-by-size)
and the optional features, so no gain can be attributed to one change. Times of 10 or more are truncated to integers.

| benchmark | 0.1 | b6967a7 | ratio of the medians | at 04b4e75 |
| --- | --- | --- | --- | --- |
| `task-directories`, CPU µs | 55, 54, 50 | 65, 62, 62 | 1.15 | 1.18 |
| `single`, thousand creates/s | 109, 112, 113 | 104, 88, 93 | **0.83** | 0.81 |
| `pipelined`, thousand creates/s | 365, 401, 390 | 352, 336, 372 | 0.903 | 0.88 |
| `rename-file`, thousand renames/s | 289, 288, 261 | 265, 241, 257 | **0.89** | 0.80 |
| `rename-directory`, thousand renames/s | 213, 215, 213 | 195, 184, 185 | **0.87** | 0.90 |
| `full-load`, CPU µs | 36, 37, 36 | 42, 41, 42 | **1.17** | 1.17 |
| `full-load`, longest write in ms | 119, 85, 83 | 257, 175, 263 | 3.0 | 2.2 |
| `full-load`, relief in ms | 50, 50, 50 | 350, 50, **none** | | |
| `full-load`, steal time in s | 1, 0, 0 | 3, 0, 5 | | |

Only `rename-file` gained clearly. Three of the four rates still miss the target of 10%, and `pipelined` meets it by less than its spread. Removing the balancer's 9% from the loop did not show in `single`.
0.1 itself was 4 to 22% faster than in the earlier series, so compare the ratios. That also holds for `full-load`, whose longest write fell below 300 ms on a quieter host.

In [the manual](../docs/performance.md), these benchmarks, `flat-populated`, `creates@350000` and the optional features are from b6967a7. The other timings on real servers are from 04b4e75,
including `hard-links` and `hard-links@180000`, which the changes may affect. `memory` is a separate run.

## Two thirds of 0.1's CPU time: missed

A turn of a server serves three to seven operations, so its costs are per turn, send and sync, not per operation. With 16 servers, `send` takes 23% of the time, `recv` 8%, a sync with its handoff 15%,
TLS 10% and the state machine 14%. That runs about three times slower than in `shard_benchmark`, because each turn starts with cold caches. Without any work in user space, half the time would remain.
So only fewer turns can reach two thirds, and 0.1 would gain as much from them.

| design, by itself | benchmark | CPU µs without | with | median write ms | kept |
| --- | --- | --- | --- | --- | --- |
| Turns up to 2 ms apart instead of 1 ms | `full-load` | 41.4, 41.3, 40.4 | 33.8, 33.9, 34.4 | 6.9 → 7.7 | yes |
| The same on 24 cores, with 2 million files | `full-load` | 37.0, 37.2, 34.8 | 32.5, 33.0, 31.7 | 9.7 → 10.2 | |
| One turn for replication and requests unless the loop is saturated, and backups apply 4 KiB at a time | `full-load` | 41.4, 41.3, 40.4 | 40.8, 41.3, 41.5 | 6.9 → 7.1 | no |
| The same | `task-directories` | 63.6, 62.8, 60.9 | 64.8, 65.9, 64.0 | 2.7 → 2.8 | no |
| A third longer sync and turn intervals | `task-directories` | (another series) | 53.3, 56.0, 58.2 | 2.7 → 3.2 | no |

The limit of 2 ms matters only where `sync_interval_us` exceeds 2,000, as in a local cluster of over 33 servers. On 24 cores it took the longest write from 400, 500 and 579 ms to 311, 295 and 476 ms.
The last row returns to about 0.1's CPU time, but delays the writes that the main job measures. The third runs on 24 cores and of that row had 31 to 60 s of steal time.

Not built: `io_submit` from the loop, which would save the 4.5% that the handoff to the disk thread costs. It [can block](system-calls.md#without-the-disk-thread) the loop for as long as the disk stalls.
So a lone create still takes the [29 system calls](system-calls.md) of its five messages and three syncs. On ext4 without a journal, a sync also writes the inode whenever the
coarse clock has ticked, which is an eighth of the disk thread's time; a process cannot suppress that.
