# The log and checkpoints

Timings come from `log_store_benchmark`, one run each, on a shared 32-core virtual machine with a load average near 50. They are rough.

## Torn tail or corruption

A replica that takes corruption for a torn tail silently forgets acknowledged entries. One that takes a torn tail for corruption copies
all its data after every power loss. The log syncs each frame before it writes the next, and frames carry consecutive stream offsets.
So a gap before a valid frame is corruption, and an invalid end is a torn write. The same rule tolerates the gaps that a crash leaves among
obsolete segments, because the last catalog says where the required log starts.

Rejected without measurement:

- Appending to a partly filled block saves up to 4 KiB per sync, but a torn write could then destroy synced records.
- A separate manifest file needs an ordering protocol with the log. A catalog record is atomic with the entries around it.
- Salvaging the entries before a corrupt frame gains little: such a replica may not vote, and must catch up either way.

## Preallocation

An earlier probe measured 356 µs per sync for appending, 149 µs for overwriting and 121 µs for direct overwriting, so segments are zero-filled or
recycled in the background. Two full segments for each of 64 local servers would write 2 GiB at start-up, so sizes double from 1 MiB.
When no spare is ready the current segment grows. A commit therefore never waits for a spare, and no record spans two files.

| entry size | zero-filled segments | recycled segments |
| --- | --- | --- |
| 1 kB | 341 µs per commit | 312 µs (80 MB of log, too little to start recycling) |
| 100 kB | 420 µs | 542 µs |

These include two thread wake-ups. Recycling halves the bytes written and was expected to be faster; this run does not show that.

## An idle replica pins the shared log

A checkpoint releases only committed entries. A shard that lost its quorum keeps uncommitted ones indefinitely, while the server's other
replicas fill the disk. The store keeps a copy of uncommitted entries and appends them again once they are older than the log limit.

## Restart time

The case is three replicas of 31.4 million files each, with the longest log that the limit allows. Writing the three checkpoints took 14 to 16 s.

| log limit | log | entries loaded | restart |
| --- | --- | --- | --- |
| the size of the checkpoints | 8.2 GB | 134 million | 66 s |
| half of that, and sorted insertions reuse their leaf | 4.1 GB | 119 million | 54 s |

The two changes were not measured separately. The smaller limit doubles the checkpoint work per logged byte; it was chosen to meet the 60 s goal.
The log is verified by one thread and each replica is loaded by one, so more parallelism is available.

## Tests

`LogStoreCrashTest` compares each recovery with a model, after random records, checkpoints, torn writes, lost directory changes and corrupt
blocks. Each of its two tests passed 4,800 seeds of 12 rounds.
