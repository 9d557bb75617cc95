# The linearizability checker

Two kinds of history need a check: a simulation's thousand calls on a few names, and a replay's
millions of calls with thousands in flight during a failover. All timings below are single runs on a
busy machine, so they are rough.

## Options

**One check per file** was rejected without being built. Each file could then choose its own instant
for the rename of an ancestor, and a half-applied rename would pass.

**One search over the whole history** is what was built.

- A greedy planner appends a call when its return is due, after the pending writes that it needs and
  the pending calls that it would invalidate. A distance (differing entries of a listing, say) guides it.
- On failure, the search jumps back only to steps that write what the conflict reads. Footprints come
  from a unification-based alias analysis of the paths, so they hold in every order.
- Independent partitions are scheduled one after the other, which keeps jumps short.
- Contended counts get a range check instead, because they make all creates in a directory dependent.

Histories from the model, with a 600 ms outage for a quarter of the calls every 2 s (measured before
the changes in the next section; memory includes the generator):

| Workload | Operations | Accept | Refute one wrong result | Memory | Counts checked by range |
| --- | --- | --- | --- | --- | --- |
| task-directories | 2.19 million | 15 s | 15 s | 1.6 GB | 586 |
| ancestor-rename | 2.08 million | 16 s | 14 s | 1.3 GB | 669 |
| hard-links | 2.27 million | 16 s | 13 s | 1.5 GB | 221,481 |

The profile is flat (15% in the largest function), so it was not tuned.

## What was inconclusive

**Eight lock files under 64 clients.** The first guess was that removed inodes kept equivalent states
apart. Dropping them from the fingerprint was not enough. The files were also in one partition,
through an entry count that nobody read; without that count the history passes in 0.4 s.

**One file, or eight lock files, under 20,000 clients during an outage**, so dozens of concurrent
writes to each. This is still inconclusive, and the tests of these cases use 64 clients.

**About one simulator seed in 4,000.** With handles and symlinks all calls count as dependent, so each
unobserved order between a wrong choice and its detection doubles the search. Incomplete passes before
the exhaustive one cannot cause a wrong verdict, and reorder only writes to what the failed calls did read.

| First pass | Inconclusive: 40 clients | Inconclusive: 5% unknown outcomes | Two known seeds |
| --- | --- | --- | --- |
| None | 3 of 100 | 2 of 300 | both fail |
| Related writes and any call before one | 2 | 2 | one passes |
| A: the same, without unrelated unknown outcomes | 2 | 1 | both pass |
| B: related writes only | 1 | 1 | the other passes |
| A, with a rising limit on discrepancies | 1 | 1 | both pass |
| B, with that limit | 0 | 1 | as B |

The search runs B, then A, then everything. The limit on discrepancies gained too little for five more
passes. A history of 1,000 calls by 6 clients takes 2 to 4 ms at the median.

## Repairing the order

Seeds 2106630 and 2134215 stayed inconclusive ([simulation.md](simulation.md#292000-seeds-after-the-speed-work)). In each, a listing contradicted a choice that was
hundreds of steps old. Postponing one write helps with neither: one seed needs a write earlier, and the other needs three writes removed.

The added pass keeps the order that was found and changes the position of one call at a time: a write moves to an earlier step, or a write with an unknown outcome is removed.
It keeps a change if the model still agrees with every step, and the blocked call's least distance falls. Three removals are therefore three
separate improvements. A move that reaches the same fingerprint is skipped without replaying the rest. B and A then run again on the new order.

| Search, applied to 8b740fd; one run of the whole seed | 2106630 | 2134215 |
| --- | --- | --- |
| Before | inconclusive, 11 s of CPU time | inconclusive, 10 s |
| With earlier positions | passes, 2.4 s | inconclusive, 7.1 s |
| With removals too | passes, 2.9 s | passes, 3.1 s |

The model and the exhaustive pass, which alone reports a violation, are unchanged, as is the work limit of each pass. The new pass revises only the last
10,000 steps, because each candidate replays all later ones. Each of its two changes has a test that is inconclusive without it.

## Writes with an unknown outcome

Files that are published through one temporary name leave dozens of unknown outcomes in a simulation. [Two seeds](simulation.md#three-seeds-during-the-work-on-02) needed three more repairs,
each of which has a test that is inconclusive without it.

| Seed | What the greedy order lacked | Repair |
| --- | --- | --- |
| 946 | It fed a rename from another rename instead of an unknown create. Postponing that rename was right, but the repeated greedy strategy then stopped at a conflict that backtracking had resolved before. | That repetition may backtrack. |
| 946 | An unknown `setxattr` on a temporary name that was gone when a `listxattr` was due | Insert such a write at an old step. |
| 7005690 | A create and a rename, of which the create alone increases a listing's distance | Return to the step of the least distance, append the listing after at most one such write, and repeat the greedy strategy. |

Wrong guesses: that the right write was not among the 16 that are postponed (it was the fifth of six), and that inserting a pair of writes into
the existing order would do (it did not decide the seed).

Each pass used its whole work limit before the next one ran, so seed 7005690 passed only after 46 s of CPU time. All passes now run first with
1/32 of their limit, and it takes 13 s. Seed 946 takes 28 s.

## Checking the checker

3,000 small histories with randomly shrunk intervals get the same verdict from a search of all
permutations, and 3,000 traces get the same verdict with and without footprints. The model agrees with
Linux on 200 sequences of 1,000 random requests. At first only 9% of the random calls were successful
writes, which made the concurrent histories too easy; their generator now reaches 34%.

## Six more inconclusive histories

Each history was saved and searched alone, because a protocol change alters the seed. All six are linearizable.

| Seed | What the order lacked | Repair | CPU time now |
| --- | --- | --- | --- |
| 77041 at b02efb5 | A long create had to follow a long listing, but 16 unrelated writes were further ahead of their deadlines. | Writes that changed what the blocked call reads are postponed first. | 2 s |
| 72598 at b02efb5 | An unknown unlink reduced a listing's distance, and then failed after the unknown exchange that was needed. | A candidate drops the unknown writes that fail. | 0.4 s |
| The same | A long listing fitted only before that exchange, which a repeated greedy strategy could not find again. | Insert the call, and keep the rest of the order. | |
| Congested 293 | An unknown `setxattr` was used for a later file of the same temporary name. | A first search applies no unknown write after its return. It can only accept. | 6 s |
| 1598, congested 2027 | In 1598, two creates both had to follow two renames of their directory. | The hill climbing also delays writes. | 0.1 and 18 s |
| 23160, on a build that was not kept | A create followed an unknown dangling symlink, which the blocked `stat` did not read. | Unknown writes are also tried before each write whose path they change. | 8 s |

The model and the pass that reports violations are unchanged. Two other histories of the congested mode (68 and 656, on an intermediate build) stay inconclusive.
The search is a collection of heuristics, and each long run finds another gap. The simulator knows when each write was decided, and narrowing the intervals to those times would be sound;
it needs a hook that also tells which decisions a failover has undone, and was not built.
