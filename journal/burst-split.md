# Splitting at the first writes, and announcing before the commit

## Problem

A burst sends about 77,000 requests/s to a machine that can receive 20,000 to 35,000. 0.1 needed samples, a round of offers, a commit and a
tree broadcast before any client learned of a split, and each of those steps queued behind the burst's own packets.

All simulated figures are the onset p99.9 in ms, with 32 servers, 10,000 separate client hosts, 200,000 operations/s and the profile `tunneled`.
**Each is one run**, and which machine owns the burst changes a figure by up to three times. They chose directions; they do not rank close designs.
[burst-series.md](burst-series.md) has the runs on machines.

## Steps

| Workload | 0.1 | A | B | C |
| --- | --- | --- | --- | --- |
| `task-directories` | 676 | 115 | 383 | 94 |
| the same, writers that have sent nothing | 827 | 979 | 477 | 169 |
| `hard-links` | 836 | 1,155 | 541 | 295 |
| `write-rename` | 1,155 | 778 | 549 | 356 |
| `ancestor-rename` | 836 | 102 | | |
| `creates` | 360 | 101 | | |
| `flat-listed`, 20,000 files | 750 | 528 | 160 | |

- **A.** Split after 32 writes in 4 ms, without offers. Send the rows to all shards in one hop, before the commit. No hot rows on replies.
- **B** adds: a cold client's first write counts as a distinct client's; its request for the logical time is answered by a random shard instead of the
  burst's owner; linked inodes get their own importers; commit latency counts as load; no request pacer.
- **C** adds: importers do not split again for 500 ms; pushes are 25 ms apart; the exporter makes no push; forwarded requests share a packet for one commit latency.

The changes within a step were not measured separately, except these, each against C:

| Variant | `task-directories` | `write-rename` | `hard-links` | Kept |
| --- | --- | --- | --- | --- |
| C | 94 | 356 | 295 | |
| Moves by heat are not pushed | 52 | 418 | | Yes: it was best on machines too |
| Commit latency does not count as load | 159 | 328 | | No |
| All peers import, not the best three quarters | 210 | 422 | | No |
| Committed messages to one shard wait for half a commit latency | | 494 | 324 | No |

## Hints before the commit

If a failover undoes the handoff, the hint names a wrong shard under the next generation, and outranks the truth for ever. Expiring such hints in clients
would need a second kind of row. Reusing the old generation would make requests wait for timeouts. Instead each new primary adds two to the generations of its rows, and a
shard reroutes the messages that it holds when it learns a newer row. The price is one log entry per failover. Rows still wait for a commit while an import is
uncommitted, because redoing that import would not exceed the announced generation. `spec/announcement.pml` models these rules.

## Wrong guesses

- **That an importer would not see a burst.** It runs all the requests that waited for its handoff in one turn. In B that, with a list of linked inodes that never
  expired, made 24 importers split and broadcast at once. One push costs every server about 7 ms of packets, so B was worse than A on the simplest workload.
- **That the detector would see cold clients.** Their first request did not count as a distinct client's, so A did nothing for them. The heat policy then needed 230 ms,
  because its offers queued at the overloaded machine. A congested shard now skips them.
- **That pushing more helps.** A push is worth its cost only for the first split.

## What remains

- With 4,000 writers on hard links, each writer is fully busy: a link, its `stat` and its unlink each visit the inode's owner. Separating the inodes does not shorten those calls.
- `write-rename` saturates the whole of a half-size cluster.
- Not built: dividing a directory in advance (`subtree spread`, a project's history), a size limit for one directory, and link budgets.
- The heat policy kept its constants. Of the mechanisms without a measured gain, only the pacer, the hot rows and the pushes by heat are gone.

The layout of `RangeHints` changed, and the data set of format 2 was written again, before protocol 6 and format 2 were released.
