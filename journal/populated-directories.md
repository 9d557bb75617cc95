# Relief for a directory that already holds millions of files

New names are scattered among the old ones by their hash. To shed 15/16 of a burst, an exporter must therefore
move 15/16 of the cold files, which takes seconds at a million records/s.

## Designs

- **Spreading by size** (`SizePolicy`) divides any row above the size limit in the background, before it is hot.
- **Cursor only** is the control: no size limit, and the heat policy moves ranges when the burst starts.
- **Slots ahead of the cursor** (commit d8edeff, removed in b8fb036). When an export starts, all shards tell their
  clients that the importer owns the range. The importer holds each request and asks for its slot; the exporter sends
  that one slot, usually empty, as an ordinary handoff. Each key still has one owner. The prototype cannot cancel a move.

## Measurements

16 servers on one 32-vCPU machine, 20,000 clients, no background traffic. The directory was filled by
`bench load --flat`, and for the last two designs then moved to one shard. The trace is a one-second burst of
`bench generate flat-empty --rate 0`, with its paths rewritten to that directory, which equals `flat-populated`
without a load per run. 400,000 creates/s are 524,000 operations/s, about twice one shard's capacity. Every answer
was checked, the final tree was not. The runs precede 1f9953c, which leaves larger slices of a flat directory.
Cells are relief, onset p99.9 and longest write in ms; each is one run.

| Files | Creates/s | Spreading by size | Cursor only | Slots ahead |
| --- | --- | --- | --- | --- |
| 5,000,000 | 50,000 | 0, 10, 15 | none, 285, 484 | none, 987, 1,204 |
| | | 0, 45, 61 | 150, 40, 49 (a) | |
| 5,000,000 | 400,000 | 0, 32, 60 | none, 4,112, 4,338 | none, 11,469, 11,834 |
| | | 0, 111, 185 | none, 3,228, 3,421 (a) | |
| 500,000 | 400,000 | 0, 129, 207 | none, 1,360, 1,585 (a) | stopped after 25 s at 76% (a) |
| | | 0, 272, 524 | none, 1,991, 2,191 (a) | stopped after 25 s at 37% (a) |

(a) With the lower turn limit for large exports; see [the handoff pipeline](handoff-pipeline.md).

## Why slots ahead lost

The expectation was that an empty slot is almost free. But only the exporter can know that a name is absent, so it
still does a lookup for every request. It then logs two range rows and an outbox message where a create logs one entry.
The cluster's CPU time per operation was 230 µs against 90 µs. Each pulled slot also cuts the range ahead of the cursor,
whose handoffs shrink from 512 records to the few between two holes. A set of slots per handoff would lower the
constant, but not remove the lookup, so the rate would still end near one server's capacity. Why the two runs on the
smaller directory did not finish was not investigated.

## Decision

Spreading by size stays, and nobody would choose the other, so it has no switch. Relief is immediate at both sizes.

Two limits remain. The smaller directory has the worse tail, with one write of 524 ms; that run had no move, and
its cause was not found. And the size limit rises to 1/32 of a shard, about a million files at 31 million per server. A
directory just below it is in the "cursor only" column: fine at 50,000 creates/s, and over a second above one server's capacity.

## The burst split undid the spreading by size

On an idle machine, `flat-populated` had an onset p99.9 of 90 to 124 ms and 123 to 158 moves, against 7 to 17 ms and 18 to 30 moves in 0.1.
The first guess was that one owner moved the million files at the burst's start. But the directory was already spread by size, and each owner that got
32 writes in 4 ms took them for a burst of its own. The guard against that allowed a part that overlaps at most two of the new pieces, and
spreading by size leaves each shard several scattered rows. So the owners exchanged their entries, at the priority of a hot move, for no gain.

Now a shard with over 4,096 entries of the directory splits at a burst only if it owns three quarters of the name hashes. The heat policy, which measures, handles the rest.
Simulated with 16 servers and the profile `data-center`; one run each, with the onset p99.9 of each burst in ms:

| Workload | Before | Moves | After | Moves |
| --- | --- | --- | --- | --- |
| `flat-populated` | 3.5, 3.5, 30 | 13 | 3.5, 3.5, 3.5 | 10 |
| the same, profile `tunneled` | 49, 48, 47 | 68 | 42, 46, 30 | 12 |
| `populated-tree` | 30, 51, 74 | 198 | 2.6, 2.4, 2.4 | 17 |
| `creates`, 350,000/s | 3.8, 4.1 | 202 | 3.7, 3.6 | 189 |

The longest write of `creates` rose from 9 to 20 ms, in a burst with one split by heat. The rule never applies in `task-directories`, `hard-links` and `write-rename`,
whose figures were identical, also with the profile `tunneled`. On 8 real servers with 300,000 files per directory and 25,000 creates/s, each of six bursts
had 14 to 28 moves before, 0 or 1 after, and 0 to 21 in 0.1. That machine was overloaded, so its latencies say nothing.

With 64 simulated servers at the full load, `populated-tree` has an onset p99.9 of 2.6 ms at b7c6ed4, against 7.1 ms in 0.1. The manual first gave 24 ms, probably from a build without this rule.

On an idle machine, with 16 real servers and three alternating runs, `flat-populated` is back at 0.1's figures. Relief was 0 in every run.

| Build | Onset p99.9, ms | Longest write, ms | Moves |
| --- | --- | --- | --- |
| 0.1 | 7.8, 6.7, 7.1 | 37, 46, 92 | 40, 29, 53 |
| b6967a7 | 6.9, 8.5, 7.6 | 31, 36, 34 | 24, 16, 32 |

### The other additional moves

`creates@350000` and `full-load` also had more moves than in 0.1, and longer tails, on one saturated machine. The simulator shows the moves, but not the tails.

- In `creates`, 123 of the 202 moves halve a subdirectory that has grown to 4,096 entries. **Omitting that for the pieces of a burst was worse**: the rows then reach the size limit, and the
  run had 223 moves, twice the forwards, onsets of 10.6 and 5.2 ms and a longest write of 22 ms. It was not kept.
- In `full-load`, 144 of 161 moves are the three splits of an almost empty directory among 48 importers. The onsets are 2.8 ms and the longest write is 4.3 ms.

The suspected cause of both tails is the [CPU time per operation](cpu-regression.md), which was 15 to 20% higher in those runs. That was not tested.

Both remain at b6967a7. `creates@350000` has 195 to 209 moves and a longest write of 70 ms (65–72), against 104 to 118 moves and 47 ms (42–66) in 0.1, although its onset is 14 instead of 30 ms.
`full-load` has 172 to 197 moves and 257 ms (175–263), against 91 to 105 moves and 85 ms (83–119).
