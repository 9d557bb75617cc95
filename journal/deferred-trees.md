# Defer subtrees, and answer calls with copies

[Deferred entries](deferred-entries.md) covered only files. A burst into a tree of 100,000 directories on one shard still waited 900 to 1,925 ms, because each handoff moved every directory,
its time, and a run of slots with its placement: about 180 bytes and several tree operations per directory.

In this workload almost every create needs a directory that no earlier create has used. So deferring the directories saves little unless fetching one is much cheaper than a create.

## Options

The measurements are the longest write of `CreatesAmongManyDirectoriesMeetBound` in the simulator: 20,000 directories, 12,000 creates/s, and servers that receive 6 MB/s. One run each.

| Design | Result |
| --- | --- |
| Move the directories faster | At least 20 MB through three logs before the last piece is served, and it grows with the tree. Not built. |
| Defer a directory's slot like a file's | The lists of its files and its time remain: half of the bytes. Not built. |
| Fetch a small subtree whole | With 30 files per directory, 50,000 creates/s need 105 MB/s. Not built. |
| A listed slot covers its subtree. A fetch **moves** the entries on one path, and lists their children | 765 ms. The exporter's backups were the limit: they received 500 bytes per fetch. |
| The same, and log the erasure of a long name as that of its slot | 473 ms. Two commits in a row remained. |
| A fetch **copies** the entries, without a log entry or a commit | **249 ms.** Chosen. |

**Wrong guess:** that an entry must leave the exporter in order to have one owner. A deferred entry never changes, so its copy is right for as long as the importer lists its slot.
That also removes one commit from the first call on a deferred file.

## Rules

- **A listed slot has one entry, and its tree has at most 512 and no other record but directory times.** So one fetch is bounded, and no sweeper meets a deferred record. The ancestors of a lock, a grant or a separate inode move at once.
- **The importer takes only what it lists, under the generation of the handoff.** Without the generation, a late copy from before the range left and returned would undo writes.
  A deposed primary could hold other records under the same generation, so none is copied before its handoff has committed.
- **Every entry still moves once through the channel, parents first.** The importer skips the outdated ones. So the background transfer, its pacing and its recovery are unchanged, and a lost copy needs no recovery.
- **A range that returns erases the exporter's outdated records in it.**
- **A repeated request is served through the channel,** where a duplicate costs nothing. It follows after 160 ms, or at once after a failover or a reset. Scans use the channel too, because it is paced.
- **The background transfer waits while an importer asks for 32 copies at once,** for at most a second. Its first message met the peak of the backlog: 4,000 directories of 4 files took 319 ms, and 278 ms with this rule.

## Costs

- The first call in each deferred directory takes one more round trip, and entries that were copied are sent twice.
- `canopy subtree move` scans for renamed directories, whose entries can now be deferred, so it requests them.
- After a salvage of the importer, or in a backup without it, a copied entry has its state at the handoff. Before, it was lost.

## Real processes

The bursts of `undivided-tree` and `undivided-directory`, with a log line for each turn of the first owner. Three runs each on an idle 32-core machine, in ms.

| | Longest write | Onset | Relief |
| --- | --- | --- | --- |
| Tree, before (another series) | 901 to 1,925 | | |
| Tree | 435, 460, 516 | 332 to 381 | 450 to 550 |
| The same with eight times the records and four times the bytes per turn | 621 to 706 | 524 to 557 | 750 to 800 |
| Directory | 178, 183, 209 | 157 to 191 | 150 to 200 |
| The same with those longer turns | 354 to 390 | 324 to 358 | 350 to 400 |

**The promise is still missed for the tree,** although the simulated test passes. In both cases the first owner lists slots for about 100 ms, in four turns of 15 to 30 ms, and executes under 1,000 requests meanwhile.
In the tree's case, moves then still take three quarters of that thread for the next 250 ms, beginning with the second split.

**Wrong guess:** that the listing is spread over too many turns. Longer turns double the directory's longest write. Shorter ones were not tried.

## Checks

`spec/deferred_copy.pml` passes with three moves (1.9 million states), and each of four removed safeguards gives a counterexample. It does not model the directory times.
`CrashPointTest` kills every server at every step of a copy, a listing's request and the background transfer.
The random simulations found one bug: a transaction offered a grant of a deferred directory that its shard still stored.
