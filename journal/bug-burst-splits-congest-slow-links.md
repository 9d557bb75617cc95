# Moves of large records delay writes on slow links

Found by the simulator's [congested mode](overload.md#copies-on-a-slow-link), in about one seed of 500.

**Symptom.** With servers that receive 1.3 MB/s and records of 10 kB, calls took up to 178 s.

**Cause of the minutes, fixed.** A burst split measures nothing, and counted only records. In seed 1036 the shards made 44 splits in a minute, each of up to a megabyte that both sides
also replicate. The writes that one split delayed arrived together, and were the next burst.

**Fix.** A burst does not split a directory whose first 64 entries and 64 inodes exceed 128 KiB. Such a directory waits for the heat policy, so its relief can come later.

With the lowest burst thresholds forced on every congested seed, 4 of about the first 70 exceeded the 60 s. The options, each on a slightly different build:

| Option | Time for the last calls |
| --- | --- |
| No split at a commit latency above 100 ms | One seed still exceeded 60 s, and four took over 40 s. The mean rises too late. |
| No split to an importer with 64 KiB unacknowledged | 21 to 53 s in those four seeds |
| No burst split at all | 1 to 6 s in those four |
| Chosen | At most 26 s in 79 seeds. In one more, the calls finished in 5 s, but the check of a history with unknown outcomes was inconclusive. |

**Still open.** A move by command or by heat sends up to a window of handoffs, and the writes of both shards queue behind their replication. With a window and handoffs of 64 KiB instead of 512 and 256 KiB,
the test's longest write takes 175 ms instead of 1,271 ms, and with 32 and 16 KiB it takes 105 ms. So the cause is the window alone. But a fixed window must match the link, and this one would cut the speed of every move on a
fast link. Adapting it needs a budget per link, which was not built.

**Tests.** `SlowLinkLatencyTest.BurstDoesNotSplitLargeRecords` (3.0 s before), and 40 congested seeds in CTest. `WritesMeetBoundDuringMoveOfLargeRecords` passes since moves are [paced](move-pacing.md).
