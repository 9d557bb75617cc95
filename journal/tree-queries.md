# Queries on the servers

## Problem

A model that tried 0.3 as a site's engineer needed its own script for usage per user, for what had changed since yesterday, and for a purge. `fs find` had no filter, and both it and `fs du` sent at least one
request per directory: 11,300 for `du` of a million files, and more for small directories. The target is ten million files on 16 servers in 3 s, with no write of a concurrent burst above 100 ms.

## Limit

Decoding a record takes about 100 ns, so 16 servers need 60 ms for ten million. A request costs the client's one thread several microseconds, so a million directories of ten files rule out one request each.
Printing is bound by that thread too: 3 s leave 300 ns per line.

## Options

| Design | Verdict |
| --- | --- |
| Filters in the pages of `readdir` | Not built. It keeps the request per directory. |
| Each shard scans the key range of the subtree | Not built. A renamed directory keeps its keys, so the range has directories that have left the tree and lacks those that came in. A shard also cannot check the permissions of ancestors that it does not own. Repairing both needs a walk anyway. |
| Shards pass the walk to each other, and keep its state | Not built. That state would have to move and fail over, and a slow reader would need backpressure between servers. |
| **A slice walks depth first as far as its shard can read at once, and returns the rest** | Chosen. A subtree follows its entry in key order, so nearly every descent is local. A remainder is a directory and an interval of name hashes, which means the same under any owner. |

A slice never waits in the middle. It stops a directory at a lock or a deferred entry. If that is its first hash, it reads one page by the ordinary `readdir` path, which already waits for all of these, and descends nowhere.
So the query has no protocol of its own for moves, and needs no Spin model.

Handles follow a rename, so a walk by handles would report, and remove, entries that have left the tree. `rm -r` verifies ancestors with separate requests, which leaves a window. Each slice and removal here carries its path, and
the shard checks that with the same reads that decide the request. A directory's mtime is known only from the emptiness check, which must be the last read, so a conditional `rmdir` evaluates its condition after it has prepared its writes.

Scanning writes no log entry, so a scanned byte counts an eighth against the turn's budget. At full weight, the limit on uncommitted work would have tied a query's speed to the commit latency.

`fs du` of a quota root shows the quota's counters, which takes one request whatever the size of the tree. `--scan` sums the entries instead.

## Decisions about safety

- A file with a writer counts as modified now. Its stored mtime can be old, and `--older-than --delete` would remove a log that is being written.
- Ages use the cluster's clock, as `trash purge` has since it once used the client's.
- `--delete` keeps `PATH`, unlike GNU `find`: a purge should not remove the scratch directory.
- In a pipe, 0.3 printed a newline in a name unchanged, so any user could forge a line for an administrator's script. Only such paths are now escaped.
- A glob backtracks only at its last star, and its steps count against the slice. `fnmatch` depends on the locale and reports no malformed pattern.
- Every separate inode goes to the client to be counted once, not only those with two links: an unlink during the query would otherwise count the remaining name again.

## Measurements

`tests/benchmarks/query_benchmark.py`, 16 servers and the clients on 32 cores, ten million files, seconds. The first version, one run:

| Tree | `du` | `du --by age` | `find --name` | `find` | `--json` | `--long` |
| --- | --- | --- | --- | --- | --- | --- |
| One directory | 0.44 | 0.44 | 0.49 | 1.19 | 1.53 | 3.55 |
| Ten files per directory | 0.35 | 0.39 | 0.41 | 1.02 | 1.86 | 3.41 |

`--long` missed the target in the client, which decoded the 20 extensible fields of `Attributes` for each match. A match now has 11 positional ones. [The manual](../docs/queries.md#speed) has the final figures: 2.6 and 2.8 s. That run also had a quieter host and the other changes of the release, so not all of the gain is from this.

In the first run, the longest write of a concurrent burst was 99 and 23 ms for the large directory, and 63 and 38 ms for the small ones; without a query, 95 and 44 ms. In the second, it was 137 and 218 ms for the large directory, against 49 ms
without a query, while the onset's 99.9th percentile stayed at 15 to 16 ms. So few writes waited, and no slice is that long.

The guess was that the balancer sees the scans as load, and moves parts of the large directory. It can: each slice counted as an access at its first hash. In the simulator, with slices of a sixteenth of the normal size,
one second of repeated `du` moved 17,713 of a directory's 20,000 records; with normal slices, 3. With real processes it was rare. The table has the records of the directory that moved, for 16 servers confined to 4 cores of a busy host
and four million files. That setup shows no latency.

| Slices count | Load | Runs | Moved for heat | Moved for size |
| --- | --- | --- | --- | --- |
| Yes | Queries alone, 6 s | 4 | None | None |
| Yes | Bursts alone | 8 | None | 29,521 and 37,459 |
| Yes | Bursts and queries | 16 | 141,446 in one run | 37,547 and 93,802 |
| No | Bursts alone | 7 | None | 49,928 |
| No | Bursts and queries | 14 | None | None |

A slice no longer counts as an access, because a move of its records costs more than their scan. The price is that a tree which only queries read is never spread for heat. One run in 16 does not show that these moves caused the slow writes.
The directory also moves for size without any query. Heat moves of the other trees varied too much to compare: 27 to 121 per run with queries before the change and 24 to 188 after it, in alternating runs.
The benchmark also ran its cases in a fixed order on a growing namespace, with the queries last. It now repeats the case without a query at the end, and prints the moved records.

An entry whose inode lies on another shard first cost one request. A slice's such files now share one request per shard, 128 at most: `du` of 1,000 such links needs under 20 requests instead of over 1,000.
A lock, a move or a removal sends that one file back to a single lookup.

## Left open

- The cause of those writes above 100 ms.
- Those lookups are not batched for a confined key, whose handles each need a proof, or in a snapshot.
- `--delete` sends one request per entry.

## The large directory at 41e1c688

Three runs of `query_benchmark.py` on `/flat`, on one 32-vCPU virtual machine, after slices stopped counting as accesses. The longest write took 24, 15 and 23 ms without a query, 26, 22 and 29 ms with `du --by age` and `find --older-than`,
and 18, 26 and 19 ms with `find`. No record of the directory moved. The earlier 137 and 218 ms were one run, and that build was not alternated with this one, so the change is not shown to be the cause.
