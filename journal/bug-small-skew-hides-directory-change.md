# With clocks 20 ms apart, a create left a divided directory's times unchanged

Found by a model that checked recorded histories.

**Symptom.** Half of the servers' clocks were 20 ms ahead. Two `stat` calls around a create gave the same times, in about a fifth of 500 rounds.

**Cause.** A directory's time is the maximum of its shards' parts. The first `stat` returned the part of a shard with a later clock, of which the other shard had not heard. Its create got an earlier time.

**Fix.** Each answer to a probe for the time carries the shard's wall time. If the maximum is ahead of any of those clocks when the last answer arrives, the reader probes once more, which raises every shard's
hybrid time, and then returns the first result.

| Rejected | Why |
| --- | --- |
| Only documenting the bound | A watcher would miss files on ordinary hardware. |
| A second round for every `stat`, or whenever a part exceeds another shard's hybrid time | In a busy directory that is nearly every `stat`, even with equal clocks. |
| Waiting until the slowest clock has passed the maximum | Up to 1 s instead of one round trip. |

**Cost.** 9 bytes per answer. One more round of probes for a `stat` that follows a change by less than the difference of the clocks; none in the test with equal clocks.
A raised hybrid time is not logged, so a failover that is faster than that difference can still lose it. Two files that different clients create without such a `stat` between them are dated by their shards' clocks.

**Test.** `SkewedClockTest.ChangeOnShardWithEarlierClockRaisesTimesOfDividedDirectory`.
