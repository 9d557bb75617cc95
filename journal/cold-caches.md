# The cold start of 20,000 location caches

## Problem

`FILE_COUNT=2000000 scripts/bench.sh full-load` had longest writes of 283 to 366 ms and onsets of 40 to 81, against targets of 100 and 30. Nobody had traced it.

A trace joined the history with the servers' slow turns, their moves and `schedstat`, on an otherwise idle machine with 32 vCPUs:

- The longest writes were all scheduled in the first 200 ms. In the first 50 ms, 17,000 calls took over 30 ms, which is nearly one per client. They were spread evenly over the projects and the client processes, so no shard was to blame.
- The machine is 1 to 9% idle throughout, and the busiest client process never is. Any extra work is a backlog that only larger batches drain.
- Each burst began with 1,500 to 4,900 such calls, of which half or more were in other projects.

Wrong guess: the handshakes between 64 servers. They are made at the start of each server. A profile of the first requests at a low rate showed 46 µs per cold client in the server, which packed 875 rows again for each,
and 36 µs in the client, which decoded and looked up each row again (`-O1` build). A burst repeats that with its 48 rows, twice per cache: in the push and in the next reply.

## Design

- A shard keeps the packed rows until its map changes. A map of up to 1,025 rows is sent whole.
- It packs the recent rows once per count. Packed rows can be concatenated, so a reply appends them as bytes.
- A thread's catalog remembers the row ids of the last 256 packed strings, by their hash. Each cache still learns only what it has received itself. A process with one cache gains nothing from this.

## Result

Three runs each, in ms. They are **not alternating**, and the later build also has other changes, so the parts were not measured alone.

| | Before | After |
| --- | --- | --- |
| Longest write | 575, 356, 340 | 187, 227, 191 |
| Onset p99.9 of the worst burst | 113, 50, 63 | 36, 29, 29 |
| Relief of the worst burst | None, 100, none | 150, 50, 50 |
| Calls over 30 ms in a burst's first 100 ms (two runs) | 1,469 to 4,879 | 0 to 177 |
| Longest write after the first 300 ms (two runs) | 472, 125 | 54, 47 |
| Time for which the vCPUs waited for the host, s | 8.0, 0.6, 3.3 | 0.3, 0.2, 0.1 |

## What remains

**The first 200 ms still miss the target of 100 ms.** The profile is now flat, with `memmove` on top. Each client gets about 10 KB, so the machine encrypts, copies and decrypts 200 MB, and forwards 20,000 requests, while it has no idle time.
Fewer rows per hint would trade those bytes for forwards; that was not tried.

With 16 servers, one run of each kind, most of them before this change, met the onset target of 15 ms, or of 40 ms with hard links (29 and 35), except for these:

| Kind | Onset in two runs | What coincided with it |
| --- | --- | --- |
| `flat-populated` | 54, 44 | In the traced run, one turn of 26 ms on a shard that exported by heat. The other two bursts had 8 and 10. |
| `flat-listed` | 32, 34 | Two to five moves by heat in the first 100 ms, with turns of 7 to 8 ms. |
| `populated-tree` | 20, 11 | |

Those moves are probably too small to [defer their entries](deferred-entries.md); their sizes were not recorded. `pulsing` was not run.
