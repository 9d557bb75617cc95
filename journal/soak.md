# Is resident memory bounded?

The [first soak](independent-check.md#resources-in-the-soak) ended at 250 MiB and rising, without a record of the heap
in use. The script now prints both. `docs/capacity.md` has a run of 38 minutes.

**No leak.** Retry records are kept for 11 minutes, and their count is flat after that. The heap in use moves between 30
and 90 MiB without a trend. Resident memory follows the heap's peaks with a delay, and stops near 220 MiB at minute 25. The
two servers that are never restarted were also sampled twice per second from minute 12, to include the peaks inside a round:

| Maximum in consecutive five-minute windows, MiB | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| Server 0: resident / heap | 161 / 62 | 171 / 70 | 159 / 50 | 179 / 60 | 169 / 71 | 171 / 65 |
| Server 1: resident / heap | 199 / 71 | 205 / 71 | 209 / 90 | 246 / 70 | 220 / 65 | 216 / 48 |

**The difference** is the prefaulted reserve (up to 64 MiB) and free space inside huge pages, which are never split. Five
4-core machines ran the same soak with other allocator settings, one run each:

| jemalloc setting | Largest resident size in minutes 15 to 22 |
| --- | --- |
| `dirty_decay_ms:60000` (the default here) | 169 MiB |
| `dirty_decay_ms:5000` | 165 MiB |
| `dirty_decay_ms:0` | 129 MiB |
| `lg_extent_max_active_fit:63` | 185 MiB |
| The same, with `dirty_decay_ms:-1` | 141 MiB |

Wrong guess: that jemalloc's refusal to split large free extents was the cause. Purging at once saves 40 MiB, but the event
loop would then fault freed buffers in again. That is 0.5% of a full server, so the default stays.

The log rose from 288 to 298 MiB. A recycled segment keeps its length when a frame has passed its end; one that has
doubled is deleted, which bounds this.
