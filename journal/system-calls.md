# System calls and wakeups of an unbatched operation

## Problem

A lone create took 36 system calls and about 20 wakeups on its three servers, against reasoned minima of 11 and 5. Those assume two syncs and one backup.

## Counts

`perf stat` on three local servers, 1,000 operations 5 ms apart, less an idle run:

| per create | before | after |
| --- | --- | --- |
| Waking the disk thread, and its wait | 9.9 `futex` | 3 `write`, 3 `read` |
| Write and sync | 3.1 `pwrite`, 3 `fdatasync` | 3 `pwritev2` |
| Completion | 3 `write` | 3 |
| `epoll_pwait2` | 7.3 | 7.3 |
| `send`, `recv` | 9.9 | 9.9 |
| **System calls** | **36.2** | **29.2** |
| Context switches | 21.3 | 20.2 |

A stat took 9 calls and 3 wakeups both times, with four hops.

Wrong guess: that the three futex calls per sync were its three submissions. Those find the thread awake. A wait on a condition variable seems to end with a third call,
to unlock its mutex; an eventfd needs two. The write and the sync are now one call with `RWF_DSYNC`. On a device with forced unit access that should also
replace a cache flush; the test machine has none.

Both changes together, three alternating runs on an otherwise idle machine:

| | before | after |
| --- | --- | --- |
| 500 creates/s on three servers: median ms | 0.85, 1.06, 1.06 | 0.82, 0.99, 0.89 |
| The same: server CPU µs per operation | 787, 941, 963 | 736, 893, 807 |
| `task-directories`: onset p99.9, ms | 14.2, 14.7, 18.7 | 12.4, 16.6, 17.4 |
| The same: CPU µs | 59.1, 62.7, 61.5 | 59.6, 62.5, 59.4 |

Each pair favours the change for a lone create, but the ranges overlap. Under load there is no gain: entering the kernel is not the cost.

## Without the disk thread

A scratch program wrote 4 KiB with `O_DIRECT` 500 times, twice, on a busy disk:

| | wakeups of the caller | its CPU µs | median µs |
| --- | --- | --- | --- |
| `pwrite` and `fdatasync` | 2.7, 2.8 | 190, 227 | 1,861, 2,847 |
| `RWF_DSYNC` | 2.8, 2.8 | 195, 203 | 2,625, 2,879 |
| `io_submit` with `RWF_DSYNC` and `RWF_NOWAIT` | 1.0, 1.0 | 163, 138 | 1,407, 1,804 |

Asynchronous I/O from the loop would leave about 20 system calls per create. It was not built: `io_submit` itself took a median of 60 to 76 µs and up to 2.5 ms, on the
thread that limits a shard, and the flush only moves to a kernel thread, which these counts omit. Its lower medians deserve a measurement on a quiet disk.

## What remains

Each remaining call belongs to a message or a sync: the loops wake once for each of five messages and three completions. Fewer need fewer of those, that is a second backup
that is off the critical path. Pure acknowledgements were not changed: a client acknowledges a reply when it has no request to send within 40 ms, and TCP cannot omit that.
Sync pacing (250 µs) and turn coalescing (125 µs) were left alone; they are a small part of the 3 ms that a write spends in a server on [separate machines](tail-latency.md).
