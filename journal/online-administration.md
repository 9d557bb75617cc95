# fsck and subtree moves on a changing cluster

## Problem

The balancer moves ranges and clients write while fsck reads. A plain scan then misses records or sees them twice, and reports corruption that does not exist.

## fsck

This first design was replaced by a [consistent snapshot](consistent-snapshot.md).

Rejected without being built: pausing the balancer (a killed fsck would leave it paused, and writes still interfere), restarting the scan after
any move (it may never finish), and a snapshot across shards (multi-version state on the critical path).

- **Moves.** Pages are buffered between two samples of the ownership. A page whose range changed its generation is read again from the new owner.
- **Writes.** Each problem carries a hash of its records. Corruption appears in every scan, so a problem that one scan lacks is dropped, and one is reported only after
  three scans with the same hash. A quiet, consistent cluster needs one scan.
- **Replicas.** Comparing digests at equal indexes does not work, because background records keep the indexes moving. A backup agrees when it shows any digest that its primary has shown.

The cost: records that change during every scan, and the backups of a shard under constant writes, can end as a warning instead of a verdict.

## Subtree moves

Finding the directories that were renamed into a subtree reads all of its entries, about 0.3 s per million. The first version did that before it started the move,
and polled every range in every round. Now the subtree's own range starts first when it holds no renamed directory, and a round polls at most 64 ranges.

## Measurements

Rough: 4 servers on a shared 32-core machine at a load average of about 20. Each figure is one run, and includes the TLS handshakes.

| Task | First version | Now |
| --- | --- | --- |
| fsck, 1.1 million paths with 100,000 directories | 1.3 s, 89 MB | |
| Move of 10,000 files | 86, 74, 75 ms | 97, 68, 71 ms |
| Move to the current owner (handshakes and search only) | | 26, 24 ms |
| Move of 1.1 million paths | 1.86, 1.48 s | 1.88, 1.31 s |
| Move of a directory with 5,000 children renamed out of it | 43.6 s | 26.7 s |

The early start shows no gain above the noise in these totals. It stays because the move becomes durable, and begins to shed load, before the search instead of after it.
The last row's gain comes from the polling limit alone, since the early start does not apply there. A profile put most of the remaining time in the exporter's search over its concurrent exports.

## Thresholds of `status` and `fs rm` in 0.4

Over 20 findings are condensed to three of each kind, and over 64 servers to 20: faulty ones and those with the most memory. `--all` and `--json` list everything.

`fs rm -r` notices the rename of a directory within one batch of 1,024 requests, or one per 16 levels if it is deep below that directory. Its errors name a path without symlinks and `..`.
