# The stages of a commit under load

Figures are from a 32-vCPU virtual machine with one disk, on a host whose other load varied greatly during these runs.
"Steal" is the time that the vCPUs waited for the host during one run.

## Problem

`hard-links@180000` and `full-load` had median writes of 8 to 10 ms, so [relief](burst-latency.md) came late or never.

**Both targets are met only [on a quiet host](#on-a-quiet-host).** The kept changes gain an estimated tenth. A busy host doubles or triples both medians, before and after.

## Where the time goes

Temporary timestamps in every server, before any change. Means in µs, weighted by log bytes:

| stage of an entry | `hard-links@180000` | `full-load` |
| --- | --- | --- |
| From the primary's append to the backup's | 490 | 910 |
| The backup waits for its sync to start | 910 | 1,740 |
| Write and sync | 1,170 | 1,100 |
| The completion waits for a turn | 540 | 800 |
| The acknowledgement waits for the end of that turn, and for a turn of the primary | 530 | 930 |
| Commit, which needs only the faster backup | 3,410 | 5,020 |

A create then took 4.6 ms and a link 8.8 ms. Wrong guess: that a sync takes 4 ms with 64 writers. It takes 1.1 ms. The rest was pacing, and the
sleep between turns ignored the log's deadline, which stretched an interval of 3,840 µs to 4,600 µs.

## Method

Alternating runs could not resolve 10%: the same binary gave 7 and 25 ms within a quarter of an hour. So temporary switches changed **within one run**.
Every 50 ms each switch took a pseudo-random value, derived from the clock that all processes share. A burst of 8 s gives 150 windows, and each switch's
effect was fitted to the logarithm of their medians, less the neighbouring windows' level. Each figure below is one such run; they scatter by about 4%.

## Each change by itself

| change of the median write | `hard-links@180000` | `full-load` | kept |
| --- | --- | --- | --- |
| Replication input always gets its own turn, not only after 300 µs of requests | −5, −6, −4, −8, −8, −3, −7, 0% | 0, −2, 0, 0% | yes |
| A completion, a deadline or another shard's message ends the delay between turns | −7, +2, −6, −2% | −8% | no: see below |
| Instead, completions and deadlines start a turn that reads no requests | −6, −4, −2, −4, +5% | −2, −4, −4, −10, −9% | no: it also adds turns |
| The same, and acknowledgements too | −9, −3, −3, −7, −4% | +2, 0, +2% | no |
| Sender threads only for 24 connections or 32 KiB | −5, +1, −1% | | yes |
| No sender threads | −4, −12, −9, −5, −16% | | no: `single` [needs them](network-threads.md) |
| Half the delay between turns (`full-load`: two thirds) | −5, −11, −6, −8, −5% | 0, −5, +4% | no |
| No delay between turns | −14, −18% | | no: a quarter more CPU time |
| A shorter sync interval (500 µs; 3,000 µs) | +2, −5, −1, 0% | −1, +3, +3% | no |
| Backups apply entries in batches of 32 KiB | −4, +3, −6, −4, 0% | −2, +2, −3, −2, +1% | no |
| A loop that is over half busy polls for 500 µs before it sleeps | −8, −7% | | no: it spends all idle time |
| A time slice of 100 µs for the disk thread | −1, 0, +2% | +5, +12, +6% | no |
| `SCHED_BATCH` for the loop and the disk thread | +3% | −4, −6% | no |
| Each server's loop and disk thread on four of the first 24 CPUs | −2, −5% | −8, −16, −16, −5, −8% | not built into `cluster up` |
| Both on one CPU, with the short time slice; busy host | −16, −9% | | likewise |

The first two rows and the new rule for sender threads moved the rates of `single` and `pipelined` by at most 1% each, measured in the same way.

**The method hides what a backlog carries into later windows.** Ending the delay early (0f4318a, reverted) looked like the best change for `full-load`. In whole
runs with one burst it cost a tenth more CPU time, on a machine that has none to spare:

| | median write, ms | server CPU µs | steal, s |
| --- | --- | --- | --- |
| Before all changes | 20.1, 10.2, 10.4 | 37, 37, 37 | 5, 2, 2 |
| 0f4318a | 19.6, 17.9, 15.6 | 41, 41, 40 | 11, 3, 4 |

## Filling spare segments

A young cluster has no segment to recycle, so each log byte is written twice: 440 MB/s of zeros in `hard-links@180000`. An emulation with scratch
files compared, against zeros in writes of 256 KiB:

| | median write |
| --- | --- |
| No zeros, as with recycled segments | −17, −20% |
| No zeros, and frames that extend the file | +8, +10% |
| Zeros in writes of 64 KiB | +10, +10% |
| Zeros in writes of 1 MiB | −2% |

Wrong guess: a first test showed 64 KiB as 16% better. It had only moved the zeros into the other windows.

All servers change segments at about the same time, and then each filled its next spare at full speed. The spare is now filled in step with the log, 2 MiB ahead.
The worse burst's median in three alternating runs, with their steal:

| | median write, ms | steal, s |
| --- | --- | --- |
| At once | 12.7, 12.5, 13.9 | 5, 5, 10 |
| In step | 11.0, 11.8, 10.9 | 5, 5, 3 |

Six earlier runs were inconclusive: the medians followed the steal. Not built: filling 100 MiB per server at start-up, which would gain the 20% for a first
burst, but write 6 GiB for 64 local servers.

## All kept changes

Three alternating runs, on a busy host. The steal explains more of the differences than the code does.

| | median write, ms | relief, ms | steal, s |
| --- | --- | --- | --- |
| `full-load` with one burst, before | 21.8, 15.4, 14.4 | none | 10, 5, 4 |
| after | 13.2, 11.6, 10.6 | none | 7, 4, 2 |
| `hard-links@180000`, before | 14.7, 16.6, 23.3 | none | 8, 14, 24 |
| after | 9.4, 32.8, 28.0 | 450, none, none | 1, 26, 32 |

Earlier, with a steal below 3 s, the unchanged code had medians of 7.2 to 10.4 ms in `hard-links@180000`, and relief in 100 to 250 ms in three runs of four.

The other benchmarks were run at 0f4318a, which also ends the delay early. Before → after:

| | runs | steal, s |
| --- | --- | --- |
| `task-directories`, median write ms | 3.3, 4.3, 4.6 → 2.6, 6.1, 3.7 | 9, 22, 16 → 8, 40, 22 |
| `creates@350000`, median write ms | 5.2, 9.5, 9.8 → 3.6, 8.2, 15.6 | 11, 25, 26 → 4, 24, 47 |
| `single`, thousand creates/s | 96, 92, 86 → 90, 77, 96 | up to 3 |
| `pipelined`, thousand creates/s | 372, 278, 317, 313 → 339, 314, 263, 324 | below 1 |
| `move-small`, duration ms | 48, 49, 47 → 54, 40, 55 | below 1 |
| its longest write, ms | 27, 24, 29 → 35, 27, 24 | |

## On a quiet host

At eb24f52, which also [pushes hints](hint-push.md), three runs had under 1 s of steal each. Their share of the gain was not separated from the host's.

| | median write, ms | relief, ms |
| --- | --- | --- |
| `hard-links@180000` | 7.7, 7.6, 7.8 | 150, 150, 200 |
| `full-load` | 7.0, 7.3, 6.9 | 50, 100, 100 |
| `pipelined` | | 391,067, 422,701 and 399,898 creates/s |

A second machine, otherwise idle, needed 39 µs of server CPU per operation instead of 31, and so was saturated by `full-load`: medians of 10.3, 11.4 and 17.7 ms, and longest writes of 333, 482 and 825 ms.
The causes were [scheduling and cold caches](full-load-on-one-machine.md), not the CPU time.

Three ideas from above did not hold in whole runs:

- **Half the delay between turns** cost 12% more CPU time. The medians of `hard-links@180000` followed the steal either way (six pairs).
- **Four CPUs per server:** `full-load` had medians of 11, 14 and 17 ms at 23 to 48 s of steal, against 7, 9 and 22 ms at 0 to 65 s. Inconclusive, and not built.
- **Spinning threads of idle priority** raised the longest write on a quiet host: 302 to 927 ms in `full-load`, against 97 to 172.

## What remains

- **Wake-ups on a busy host.** 32 spinning threads saw a steal of 0.2 s per second in all, and this benchmark 1 to 3 s. So the host delays mainly vCPUs
  that wake from idle, and a commit is a chain of about twelve wake-ups. With spinning threads of idle priority on every CPU the steal fell from 12 s to 1 s, and
  the medians from 20 and 17 ms to 9 and 11 ms.
- **Three device requests per sync.** This ext4 has no journal, and its `fdatasync` also writes the inode, whose mtime has changed: a sixth of the disk thread's CPU time.
  Flushing through another, clean file would avoid that, but is not durable on every file system.
- **The onset of `hard-links`** takes two to four windows. Every client's first call is a link, so the owners of the four inodes are saturated from 60 to 130 ms,
  at about 13 µs per link. A sixth of that is `memmove`, and a tenth building replies with hints. Omitting hot moves from a decider's replies gave no gain beyond the noise.
- **Two commits per link.** The second cannot overlap the first without [provisional writes](transactions.md).
- Pure TCP acknowledgements, sent inside `recv`, take 6 to 7% of a loop's time under these loads.
