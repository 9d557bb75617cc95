# Hot inodes, and the rename of a burst's directory

## Problem

On separate machines, `hard-links` and `ancestor-rename` [never had relief](where-the-time-goes.md). Each depends on one shard per inode or directory, which no split divides.
All figures are **simulated** on [`tunneled-busy`](slow-machines.md) unless stated: the median and worst of twelve trials of the burst's first 350 ms, in ms.

## Hard links

Wrong guess: that the log bytes of a link are the limit. That holds for `BurstLatencyTest.HardLinksToFourInodesMeetBound`, whose servers lack CPU time, and which still fails. The timelines at full size showed three other causes.

- **The inodes went to slow machines.** Importers were ranked by rate times latency, and a slow machine has a low rate because it has shed its load. The four machines that held most of the time in the real trace had lost 25 to 46% of their CPU time.
  The rank now uses the square of the latency, and inodes go to the lowest latencies of the better half. So do the directories between the burst's directory and those inodes, for which every link waits.
- **Nothing was batched.** Each of 44 peers has an operation for an inode every 3 ms, so its owner got 15,000 packets/s and sent 11,000. It now asks its peers for one payload per commit latency, at most 10 ms. The answers follow in
  the same batches. This happens only on a slow network, so that pipelined renames on a fast one wait for nothing.
- **The owners kept their background,** which costs as many packets as the links but was under the quarter of the accesses that justified a move. Beside a dominant slot, a tenth now suffices. On one machine that rule coincided with 79 moves
  instead of 40 and an onset of 35 instead of 29 (one real run each), so it too applies only on a slow network.

| `hard-links` | Onset p99.9 | Longest write | Median write |
| --- | --- | --- | --- |
| Before these changes and the [weights](slow-machines.md); four trials of 600 ms | 373/381 | 594/608 | 20 |
| The same, another seed | 134/146 | 232/288 | 20 |
| All but the pacing; the first seed | 205/336 | 315/449 | 21 |
| All | 130/237 | 186/**327** | 26 |

The other two changes were not measured alone. With all links to one inode, on `tunneled`, a prototype of the pacing lowered the median from 23 to 18 and the worst write from 257 to 158 (three trials). With the second seed it gained nothing.
Sending the probes with the committed messages, to save another packet, was within the noise.

## An ancestor's rename

The entries of both names stayed on the burst's first owner. Each rename then made that machine send its revocations and 300 pushes, correct 400 to 700 anchors, and collect 48 releases behind those. In one trial it stalled all writers for 130 ms.
The corrected requests also counted as load, so the heat policy moved the empty range in the middle of the rename.

- A burst takes along its ancestors while they hold at most 64 other entries. They go to a fast importer.
- An announced placement corrects an anchor before the request counts as an access.

| `ancestor-rename`, slow owner | Onset p99.9 | Longest write | Median write |
| --- | --- | --- | --- |
| All | 99/114 | 127/157 | 14 |
| Without the move of the ancestors | 169/194 | 189/232 | 21 |
| Without the [early correction](entry-shards.md) | 97/122 | 142/181 | 14 |
| Without both | 250/332 | 261/346 | 21 |

On `tunneled`, six trials of a prototype with two seeds had worst writes of 158 and 126, against 237 and 342 before.
Omitting the push to the renaming shard's own subscribers gave 124/137 instead of 135/150 in six trials, which is noise, so it stays.

## What remains

- **`hard-links` cannot have relief by its definition.** Three fifths of its writes need two commits and a hop in between, which exceeds 1.5 times a write with one. A single commit would need [provisional writes](transactions.md) on the hot inode.
- **One of twelve trials still exceeds 300 ms.** That trial was not traced. In another, the first link was decided after 80 ms: every importer fetched two grants in sequence, the first from a slow machine. A further trial showed one to be that of the inodes' directory, which lies beside the burst's. Offering them with the handoffs should save about 40 ms.
- The split sees 32 writes, and in that trial found only three of the four inodes.
- `ancestor-rename` stalls its writers for a round trip to the slowest importer and a commit, five times a second. The trials are too short to show relief.
- The rename of a directory in a large parent still runs on the first owner.
