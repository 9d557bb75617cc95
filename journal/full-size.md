# A server with 94 million files

Only the restart and the rebuilding of replicas may take longer as files are added. Most of the work below used four
8-core virtual machines with 137 million entries (122 million files, loaded in 502 s at 100 resident bytes per file and
replica), under 20,000 creates/s. Their network is tunneled, and equal runs differ by up to 50%. A temporary switch made
the loaded shard write checkpoints continuously. `docs/capacity.md` has the final figures.

## Restart took 102 s

Loading took only 25 s. But the primary had by then dropped the 64 MiB of log that it retained, so a snapshot of 77 s
replaced what had just been loaded.

| Option | Result |
| --- | --- |
| Snapshot slices of 256 KiB instead of 64 KiB | 68 and 46 MB/s, against 66 and 44: no gain |
| Read old entries from the log on disk | Not built: it needs an asynchronous read path, and truncation that waits for peers |
| Chosen: retain another 64 MiB per 4 Mi entries | 22 to 30 s in seven runs |

That is 16 bytes per entry, used only while a member is behind, and given up at 80% of the memory limit. At this size it
covers about 3.5 million creates, so a restart during a sustained load above about 130,000 creates/s on one shard still
needs a snapshot (computed, not measured).

With format 2, at ca9c13d, three local servers held 94 million files at 101 resident bytes per file and replica. Killed in turn under 50,000 creates/s and restarted a second later, they had caught up
23.6, 22.6 and 23.3 s after the kill, with a longest write of 86 ms, at a load average of 30. 0.1 took 22 s, but not in the same series: in an alternating one, each run reached its limit of 240 s while still creating and listing the files.

## Failover grew with memory

The failover began 143 ms after a SIGKILL. Linux frees a process's memory, which took 115 ms for 9 GiB, before it closes
the sockets. A signal handler could close them first, but not for SIGKILL. A child process that shares the address
space and outlives the server makes the kernel free it later. The failover now begins after 36 to 38 ms. A kill of both
processes, as by the OOM killer, has the old delay.

## Checkpoints

Unthrottled, 2.4 GB took 3.3 s. Pipelined creates on the same shard, in different builds, so compare within a row:

| Checkpoint rate | During a checkpoint: creates/s; longest write | Without one |
| --- | --- | --- |
| Unthrottled | 193,000–196,000; 138–179 ms | 202,000–222,000; 52–74 ms |
| 100 MB/s | 186,000–321,000; 40–136 ms | The same |
| 100 MB/s plus 4 times the log's rate | 181,000–213,000; 65–73 ms | 235,000–270,000; 54–83 ms |
| Chosen: 100 MB/s or 3 times the log's rate, whichever is more | 243,000–300,000; 45, 162 and 1,117 ms | 293,000–295,000; 40–183 ms |

A fixed rate does not bound the log under a sustained peak, which needs at least twice the log's rate. So a checkpoint
costs a saturated shard 10 to 25%, at any size.

Removing the previous checkpoint took 200 ms, during which log syncs took 23 to 25 ms. It is now truncated in steps of
16 MiB with pauses, which takes 0.7 to 1.6 s; in three removals no sync took over 20 ms.

## Not explained

- The write of 1,117 ms above, and stalls of 150 to 550 ms in four of seven 60 s runs with a restart. In three of those runs
  they began near the removal of a checkpoint, but no server logged a turn or a log sync above 45 ms, so the time was lost
  outside the servers, in the clients or in the virtual machines' I/O. The one such run on a single machine had none (58 ms).
- One `bench peak` of about 45 failed after pinning its empty directory, and its message was discarded. 113 short runs on one
  machine did not repeat that.

## Moves during a checkpoint

A move of 10,000 files under 50,000 creates/s should take 50 ms, with no write above 30 ms. At full size and during a
checkpoint it took 84 to 116 ms, with 62 to 90 ms. Once event loops avoided the CPU of the disk's interrupts, it took
49 to 64 ms, with 27 to 41 ms: still a miss. All runs below are `bench move` on three servers on one 32-core machine.
Temporary switches forced or suspended checkpoints and selected the design, so the variants of a series alternate
within the same processes. Cells are the median and the range, in ms.

### Two bottlenecks

| State | Runs | Retry records | Move | Longest write |
| --- | --- | --- | --- | --- |
| Nearly empty | 5 | 6,000–10,000 | 41 (32–43) | 22 (16–24) |
| Full, no checkpoint | 4 | 15,000–27,000 | 50 (47–58) | 31 (26–39) |
| Full, checkpoint | 4 | 16,000–28,000 | 57 (49–64) | 38 (27–41) |

**The retry table.** An export begins with a scan of it, in one turn, and each record was a cache miss: 50 to 200 ns.
Earlier profiles of whole runs had shown nothing, because a move is a twentieth of a run. Restricted to the 50 ms after
each export's start, the exporter's samples grew from 36.1 ms on an empty shard to 41.5 ms on a full one, and 4.1 ms of
that were in the first read of each retry record. No function of the tree grew by more than 0.3 ms. A full shard had
more retry records only because more benchmarks had run on it: each leaves about 6,000 for 11 minutes, and the balancer
returns the exported ones with their ranges.

**Checkpoint slices on the event loops.** The exporter and the importer are busy for most of a move, so a slice adds to
it directly. On three servers the importer is also a backup of the exporter, and its slice first waits for the apply
thread, mostly for less than 1 ms.

Wrong guess: that checkpoint writes delay log syncs. In 12 runs during a checkpoint, no call on a log took over 4 ms.

### Designs

Series A had 32,000 to 178,000 retry records and six runs per row. Series B had 173,000 to 426,000 and eight runs.
In both, the balancer was at times returning the ranges of earlier runs.

| Design, during a checkpoint | A: move | A: longest write | B: move | B: longest write |
| --- | --- | --- | --- | --- |
| None | 66 (57–82) | 46 (41–63) | 89 (65–109) | 69 (50–89) |
| 1. Prefetch in the scan | | | 68 (52–87) | 49 (29–66) |
| 2. As 1, and in the importer's bucket splits | | | 73 (53–91) | 55 (41–71) |
| 3. As 2, with slices of 64 KiB instead of 256 KiB | | | 64 (60–73) | 48 (41–52) |
| 4. Pause the checkpoint after a large log entry | 56 (37–72) | 37 (19–42) | 66 (57–105) | 51 (39–86) |
| 2 and 4 | 37 (30–40) | 22 (18–26) | 54 (42–66) | 38 (24–115) |
| For comparison: none, without a checkpoint | 54 (39–63) | 39 (25–47) | | |
| For comparison: 2, without a checkpoint | 43 (32–48) | 24 (15–32) | 58 (42–95) | 40 (25–68) |

Chosen: 1 and 4. Design 2 gained nothing over 1. Smaller slices shorten each turn but leave the same work, whereas the
pause removes the checkpoint's whole cost. The one write of 115 ms is not explained.

The pause lasts 20 ms after any entry of 24 KiB or more. The size of an entry is a signal that the exporter, the importer
and all their backups already have, so it needs no message. Only the budget of 100 MB/s pauses. Three times the log's
growth still applies, which is what bounds the log, so a long move or a sustained peak cannot starve a checkpoint.
Paused time earns no budget, or the checkpoint would run unthrottled just after the move.

### Result

On a newly loaded cluster with 13,000 to 24,000 retry records, during checkpoints, alternately:

| Design | Move | Longest write |
| --- | --- | --- |
| None | 43, 63, 60, 53, 59, 65 | 28, 42, 40, 32, 37, 45 |
| 1 and 4 | 43, 38, 54, 35, 41, 34 | 24, 26, 32, 18, 18, 15 |
| 1 and 4, before loading and without a checkpoint | 34, 39, 32 | 19, 20, 16 |

Five runs of six meet both targets. Directly afterwards, and still during a checkpoint, `bench peak create
--one-per-message` reached 71,000, 95,000 and 84,000 creates/s on one shard. A single-threaded TCP echo server with 256
connections, run alternately with the checkpoint suspended, reached 46,000, 58,000 and 66,000 requests/s.

### What remains

The scan still takes about 30 ns per retry record, 8 to 16 ms for 400,000, and series B misses both targets. A permanent
index by anchor would cost every mutation, and a scan over several turns would shorten the stall but not the move.
Neither was built.
