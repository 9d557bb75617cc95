# Tests that were weakened, or could not fail

A review of release 0.2 listed the tests that had been changed after a failure, the safeguards without a test, and the failures that nobody had traced.

## Changed after a failure

| Test | The change | Now |
| --- | --- | --- |
| `FailedWriteIsNeverReportedAsDurable` (6b1ecb9) | It expected an exception from a full disk. The product now waits for space, so the old expectation was wrong. But then no test failed a write other than by its `open`. | Restored in `DataDirectoryTest`, on a real file whose write fails with EFBIG halfway. |
| The count of replies in `ClientLimitsTest` (faf869c) | Every repeated reply was ignored. The old count was wrong for reads, whose relayed reply may arrive twice. | A second reply to a mutation, or one with another status, fails the test. |
| `DivisionSeparatesHotSlots` (76934f5) | At least 6 of 9 importers instead of all, because that commit removed the rules for large slots. | Exact again: the load of each importer, at most 90 samples instead of 110. **It uses 7 importers, not 9.** The highest load is that of one indivisible slot, so two more would not lower it. |
| The random workload (1239238) | The publishers' directories are created before the faults start. | Unchanged. No check was relaxed: twenty concurrent `mkdir` calls under one listing gave the checker no verdict. The other workers still create directories under faults. |
| `UnfinishedScrapesDoNotStallServer` (80ea7c9) | One of three attempts must have no failover. | One attempt, under a `StallMonitor`. The old test was wrong, because a loaded machine causes [failovers at any time](flaky-tests.md). |
| `ReclaimsOtherFiles` (ad5d80d) | 15 s instead of 8 s. It then passed even if every scan waited for the unavailable shard. | `MountTimeoutTest` counts the scans and the timeouts, and fails for that. |
| `RepeatedPinKeepsAnotherPinWithItsPathFromAnUpgrade` (311cc3d) | It no longer stores two pins of one path without placements. | Unchanged. No release stores that pair: the command of 0.2 removes the earlier pin, and the current one embeds the placement. |
| `StartsNoNewClusterOnDamagedDisks` (5a88908) | The rebuild needs `--absent`. | Unchanged. A rebuild cannot tell a drained server's damaged disk from a lost replica. The test asserts that refusal, and all that it asserted before. |
| The operations guide (80ea7c9) | It ran without `adaptive_failover`. | [The default is back](bug-repeated-false-failovers.md). |

`StallMonitor` pings the server and reads its main thread's scheduler statistics. It fails a test if that thread computes or sleeps without answering for 80 ms, the shortest timeout of a failover (with sanitizers, 4 s and 400 ms); time on the run queue
does not count. The three cases of `ClientLimitsTest` that stop etcd use it too. All four tests fail with a sleep of 450 ms in a request's handler, and those three also with a busy loop. Two were also tried with a sleep of 150 ms, and fail.
In 105 runs, most on two overloaded cores, the longest computation took 31 ms and no sleep was seen.

## Safeguards without a test

**An uncommitted change of ownership** keeps a read from bypassing the commit. An import or an export also marks the `WriteTracker`, so the check
decides alone only after a new primary has raised its generations. `ReadWaitsForTheGenerationsOfANewPrimary` fails without it. The test shows the wait, not a
wrong answer: the next primary would raise the rows to the same generations, and no case is known in which the removal of this check alone gives one.

**The seeds of `stale_read_test.cc`** lost their control with the [read lease](bug-stopped-clock-breaks-lease.md). In `DetectsARelayThatIgnoresTheEpoch` a message filter
delivers the read replies of a deposed primary, as a backup without its check of the epoch would. The faults are those of the other tests, and the product has no switch for it.
Of the first 30 seeds, 17 then report a stale read.

## Failures that had not been traced

The repetitions ran at a load average of about 110 on 32 cores.

| Test | Repetitions | Result |
| --- | --- | --- |
| `RefusesRequestStreamsBeyondLimit` | 12 of 12 passed. | A pause of the primary for 1.5 s gives the recorded symptom: too few replies after 60 s. The failover discards requests, and the test's client, unlike the library, retransmits none. The log of the original failure is lost, so that it had this cause is inferred. The three tests that count replies now stop etcd first, which rules out a failover; this one then passed with the same pause. A primary that hears neither backup can still refuse requests. |
| `OnlyOneOfTwoIdenticalRenamesSucceeds` | 90 of 90 passed. | Not reproduced. Without the fixture's [wait for the stopped mount](mount-renames.md#tests), 30 of 30 passed too, so that cause remains inferred. |
| One `bench peak` | None | Not traced. |
