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

## Missed: moves during a checkpoint

On one machine, a move of 10,000 files under 50,000 creates/s should take 50 ms, with no write above 30 ms.

| Files in the shard | Checkpoint | Runs | Move, ms | Longest write, ms |
| --- | --- | --- | --- | --- |
| Under 2 million | No | 2 | 39–63 | 23–43 |
| 31 million | No | 1 | 72 | 53 |
| 31 million | Yes | 3 | 84–116 | 62–90 |
| Almost none (a later build) | No | 6 | 29–58 | 17–38 |
| 8 million (the same) | No | 6 | 46–68 | 25–45 |
| 8 million (the same) | Yes | 6 | 48–76 | 28–53 |

On separate machines the network dominates, and neither size nor throttling showed: 291–318 ms nearly empty, 207–281 ms
full, 201–279 ms during an unthrottled checkpoint and 175–213 ms during a throttled one.

A third series had 35–55 ms on an empty shard and 47–65 ms with 5 million files. Profiles of the exporter's event loop over six
runs each had 10,300 and 10,700 samples and no new entry, so no step scans the shard's files. A move does scan the retry
table, which grew from 3,000 to 21,000 records during the series, and the two causes were not separated. The empty shard is
already near the target, and suspending the checkpoint during a move could gain at most the difference between the rows
above, which is not enough. The bottleneck is not established.
