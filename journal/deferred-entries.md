# Hand over a populated range before its files

New names fall among the old ones by their hash, so a split had to move the old files before an importer could create anything.
The benchmarks hid that, because they divide a directory at 25,000 entries; at 2 billion files that limit is about a million.
`scripts/bench.sh undivided-directory` loads a million files with the balancer paused, and then sends 150,000 creates/s. With 0.3 the longest write took 1.6 s.

[A later design](deferred-trees.md) defers directories too, and replaces the first rule and the logged fetch below.

## Options

| Design | Result |
| --- | --- |
| [Ask for each slot ahead of the cursor](populated-directories.md#why-slots-ahead-lost) | Measured earlier, and slower than the cursor: the exporter works for every create. |
| Log only the range of a handoff, not its records | A timing model halved the wait, which stays proportional to the size. |
| Divide idle directories at 50,000 entries | Twenty times the rows at full size, and no help after a pause of the balancer. Not built. |
| Send the list of occupied slots; the exporter **keeps serving** those | The first proposal. A timing model gave 116 to 130 ms instead of 1,204 to 1,331. Not built. |
| Send the list; the importer **fetches** a listed slot when it needs it | Chosen. |

The last two are equally fast for new names. In the first of them, two shards own alternate slots of one row. A listing, `rmdir`, a directory's time and every scan would merge two
sources, a forward would lower the generation, and the trash, the recounts and the sweepers would run on both sides. With fetching, there is one owner and the routing is unchanged.
A deferred entry is a part of the handoff that has not been copied to the outbox yet. The price is two commits for the first call on an old file, and only an ordinary forward in the other design.

## Rules

- **Only a slot whose one record is a file's entry is deferred.** The exporter's sweepers visit the other tables, so none meets a frozen record, and no lock, grant or link record is ever in a missing slot.
- **`owns_key` is false in a missing slot.** A message for it then waits in the router, like one that has overtaken its handoff, and a transaction "moves" to its own shard. Only four readers of ranges needed a change: segments, two scans and the administrator's dump.
- **The list is exact,** although a superset would be safe here. fsck can then match each missing slot with an entry, and a repair knows which of the exporter's entries are outdated.
- **A request for a slot is not logged.** It only reorders what the exporter owes, so it skips a commit, and a timer repeats it.
- **No shard exports a missing slot,** but it may export the keys between two, such as a new job's directory. My first plan blocked the whole range until its last entry had arrived, which would have left
  a second burst without relief for seconds. The exporter must then cut a returning range out of its deferred ones, or it sends its own new entries away (`NO_RANGE_RECLAIM` in `spec/deferral.pml`).
- **Operators' moves defer nothing.** They are not urgent, and their end should mean that the files have left.

## Measurements

16 servers on one 32-core machine, three alternating runs, in ms. The candidate also has the other changes of 0.4 up to that day.

| Benchmark | Build | Longest write | Relief |
| --- | --- | --- | --- |
| `undivided-directory` | 0.3 | 1,626, 1,608, 1,671 | 2,250, 2,200, 2,300 |
| | First version | 251, 202, 198 | 250, 150, 200 |
| | Final | 210, 213, 213 | 200, 200, 200 |
| `undivided-tree`: 110,000 directories of 9 files | 0.3 | 2,327, 2,646, 2,493 | none |
| | First version | 1,248, 2,327, 2,235 | 1,550, none, none |
| | Final | 1,925, 1,729, 901 | none, 1,700, 1,050 |

The final version (0f32314a) ran in a later series, without 0.3, and its first run of the tree had 22 s of steal time. The directory keeps the 300 ms promise and the relief target of 500 ms, but **misses the target
of 150 ms** for the longest write. Listing its slots explains at most 85 ms; the rest was not traced. The tree misses all three.

By itself, in the simulator (16 `data-center` servers, 900,000 files, which charges no time per record; one run each), the longest write fell from 426 to 22 ms in the directory, and from 168 to 73 ms in the tree.

**Wrong guess:** that a tree of a million files would behave like 100,000 files. In a profile of an unoptimized build, the exporter needed 85 ms to list the directory, and 480 ms for the tree,
whose directories it erases one by one from between the deferred entries.

**A second split competes with the calls.** In that profile the importers soon split by heat and by size, and the exporter spent up to 40% of its time on their requests for the next slots.
Limiting those prefetches to 512 entries per turn and 128 KiB in flight was not enough: the tree of `CreatesAmongManyFilesMeetBound` then had a longest write of 412 ms (886 without deferral).
Starting the background transfer 2 s later gave 272 ms, one message in flight 148 ms, and no prefetch for a move by heat 112 ms. So only an operator's move requests slots, and the balancer's wait for the background transfer.

## Checks

Spin passes with two shards, three moves and two calls (1.9 million states), and with three shards (8 million). Each of five removed safeguards gives a counterexample.
`CrashPointTest` kills every server at every step, and two of five random seeds defer the entries of every move.

## Not done

- Passing a missing slot on to a third shard, which would make a second split as fast as the first.
