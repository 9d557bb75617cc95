# Size a move by the delay that it causes

A handoff had up to 256 KiB per table, and 512 KiB were in flight, whatever the network. Each byte passes the exporter's replication, the link and the importer's replication, and writes queue behind it.
At 1.3 MB/s, [writes waited for seconds](bug-burst-splits-congest-slow-links.md) during a move of 200 records of 10 kB.

| Option | Why not |
| --- | --- |
| A smaller fixed window | It costs the fast networks their rate. |
| A window from the shard's mean commit latency | That follows a queue too late, and does not see the link or the importer. |
| Doubling from a small window | Four round trips of a move that takes about ten. |

`MovePacer` times each message until its acknowledgement, which includes both commits. If B bytes were in flight and took D, then B × (shortest D + 30 ms) / D fit. D includes the idle latency, so the estimate is low,
and the window can take it at once. A message has half of the window. One that is unacknowledged for 500 ms stops counting, so an unavailable importer delays only its own moves.

Hot moves are not paced: their requests queue at the exporter anyway. They [defer](deferred-entries.md) large entries instead, which then are paced.

**The first version slowed small moves.** It always began with 32 KiB, and `move-small` took 56, 54 and 50 ms, against 33, 45 and 45 ms with 0.3. `move-large` had 477,000, 441,000 and 443,000 files/s, against 486,000, 478,000 and 492,000.
Those builds also differed in the other changes of 0.4. Now a move starts with the bytes that the shard has recently logged in 30 ms, if its commits took under 10 ms.

That version (0f32314a) is no slower than the commit before pacing, in three alternating runs: `move-small` took 48 ms (42–49) against 51 ms (44–55), and `move-large` had 447,000 files/s (423,000–481,000) against 367,000 (343,000–465,000).
It was not alternated with 0.3, whose medians above are 7% and 9% better.
