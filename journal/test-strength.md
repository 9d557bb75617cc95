# Can the checks fail?

## Problem

Tens of thousands of passing seeds say little unless a broken protocol fails them. We removed 22 safeguards, one at a
time, and ran the scripted tests and a range of seeds. [failover.md](failover.md) does the same for replication.

## Results

The columns give the percentage of failing seeds: of 200 with the first workload, and of 100 with the strengthened one.
A dash means not measured. With so few seeds, 0 means "below a few percent", and small differences are noise.

| Removed | Before | After | A scripted test that fails |
| --- | --- | --- | --- |
| The sync of the log | 29 | 26 | `SurvivesCrashOfNewPrimaryAtEachStep` |
| Epoch confirmation | 0 | 0 | `DeposedPrimaryAnswersNoRead` |
| Undo of an unfinished turn | 0 | - | `PrimaryThatIsDeposedWithinTurnUndoesThatTurn` |
| Revocation before a local write | 28 | 45 | `ChmodOfAnAncestorWaitsForEverySharer` |
| Retry records in a handoff | 8 | 6 | `RetryReturnsTheOriginalResult` |
| Locks in a handoff | 14 | 6 | `RedoFollowsALockThatHasMigrated` |
| Sharer sets in a handoff | 13 | 19 | `SharerSetSurvivesMigrationAndFailover` |
| Directory times in a handoff | 0 | 56 | `MoveNeedsNoControllerAndChangesNoAttribute` |
| The retry watermark in a handoff | 0 | 0 | `ImporterRefusesARetryWhoseRecordTheExporterDropped` |
| A new ticket after a revocation during a fetch | 0 | 0 | `RevocationOvertakesGrantReply` |
| Wait-die | 12 | 7 | `OppositeLockOrdersRestartOnlyTheYoungerTransaction` |
| The cycle walk beyond the parent | 34 | 27 | `RenameBelowADistantDescendantOnAnotherShardFails` (new) |
| A listing's second read | - | 20 | `PausesWritesAndTakesNoLock` |
| Validation of a probe | - | 0 | `RemoteReadIsRepeatedIfItsPathChangedAndChangedBack` |
| Path cache invalidation by a write | - | 9 | `CachedResolutionEndsWithALocalWriteOrAnExport` (new) |
| Path cache invalidation by an export | - | 3 | The same |
| Path cache invalidation by a revocation | - | 33 | `ChmodOfAnAncestorWaitsForEverySharer` |
| Logging of a held message | - | 0 | `MessageAheadOfItsHandoffIsStoredAndDoesNotBlockTheChannel` |
| Logging of a waiting transaction | - | 15 | `WaitingTransactionSurvivesFailover` |
| Logging of a retransmission's error | - | 0 | `LateOriginalFindsTheErrorThatItsRetransmissionReceived` |
| The lock of `rmdir` on a divided directory | - | 2 | `RmdirSeesACreateInASegmentThatItHasAlreadyRead` (new) |
| A channel's rejection of a batch after a gap | - | 20 | `BatchThatFollowsALostOneIsRejected` (new) |

Five removals passed all race tests, which gained the four tests marked new. Every kind of problem that fsck reports had
a test; one cause of `misplaced_record`, an inode under another inode's number, had none.

## A second round

The Spin models name safeguards that the first round had not removed from the code. Of 14 further removals, the race tests caught five:
wait-die on a grant fetch, the generation check, the ticket of a release, and the restart of the backoff after a reset and after a
failover. Each of the other nine now fails a new test. Seeds were not run on these.

| Removed | New test |
| --- | --- |
| The epoch in a grant reply's ticket | `GrantReplyForAnEarlierEpochIsDiscarded` |
| The sequence check of a completion | `LateCompletionKeepsTheResultOfTheNextRequest` |
| The sequence check of an imported retry record | `ImportedOlderRecordKeepsTheResultOfTheNextRequest` |
| The retirement of a lane | `NextRequestKeepsTheRecordThatALateOriginalNeeds` |
| Waking the waiters of an exported key | `WaiterFollowsALockThatHasMigratedWithoutItsClient` |
| Ignoring a hint that names the shard itself | `HintAheadOfItsHandoffGrantsNoOwnership` |
| The higher generation of merged rows | `MergedRowKeepsTheHigherGeneration` |
| Dropping an overlapping segment | `RepeatedSegmentDoesNotReplaceAMissingOne` |
| The bound on a client's clock | `ClientAdvancesTheClockByAtMostTenMinutes` |

## Review of two test changes

A model that had not written them checked whether each test was as strict as before.

**Skipping `StaleCachesCostAtMostTwoForwardsOnce` under the sanitizers was not.** The skip hid a defect of the client. Under the address
sanitizer on two cores, 20,000 creates with correct caches caused 62,000 and 65,000 retransmissions in two runs, because queued requests
timed out. Every fourth attempt goes to a random shard, which made 16,670 and 9,338 forwards. The client is [fixed](overload.md), and
the test runs everywhere again. Its expectation of no forward at all was also wrong, since any stall of a few seconds violates it. It now
checks that each of the 20,000 caches names the owner, and allows one forward per three retransmissions: none in an undisturbed run.
It passed once under each sanitizer on two cores, without a retransmission in those rounds.

**`small_directory_record_count = 100` in `MergePolicyTest` kept every assertion, but left the default untested.** The balancer had
deliberately stopped dividing directories of up to 1,024 records, which `DividesSmallDirectoryOnlyWhenSaturated` covers. The test now
uses the default, with 1,500 files per directory instead of 300, and the same bounds.

## Review of the tests that changed for 0.2

| Test | Judgement | Repair |
| --- | --- | --- |
| `BurstPushTest` | Weaker: a tenth of the creates, and an exporter to which the client does not subscribe | The earlier scenario is a test again |
| Two `BalancerTest`s without the burst policy | As strict for the heat policy, but not of the defaults | `BurstSplitTest` checks the grants under the defaults |
| The final wait of `RandomStaleReadTest` | It checks more reads, but no longer required 100 during the faults | 100 must have started by then |
| `ServerStatusFailsOnDisconnectOrTimeout` | It no longer covered the disconnect of a server that is up | A test of that case |
| `CrashedMountLosesItsLocksAndUnlinkedFiles` | A count that the removal of the wrong object would satisfy | No contents may remain |
| `SimulatedReplayTest` | It ran only without the relay of reads | The packet count is checked in both modes. The saturation test calibrates the simulator for one mode, and stays. |
| The invalid message type | As strict: the former type is now optional, and skipping one has a test | |
| The wait for `healthy` with one dead controller | It tolerates an earlier `degraded`, which is right while another controller reconnects | A unit test of the rule |
| `GeneratorTest` | It missed surplus entries of the root | It lists the root |
| TLS | The test of repeated and missing records was removed with the own record layer | Restored against libssl |

## Strengthening the random simulation

The changes were measured together, except where a line says otherwise.

- **A check that no ctime decreases.** The sequential model has no times, so no workload could have noticed lost
  directory times. On unmodified code the check found a wrong answer: a listing with attributes fetched each
  subdirectory with `kSkipDirectoryTimes`, and so reported an older mtime than `stat`.
- **Scattering:** in 65% of the seeds each name's slot goes to a random shard. We expected most mutations to become
  cross-shard. Transactions that visited another shard rose only from 16% to 17% of the successful mutations, and to 20% once
  slice moves no longer reunited the names. The removal of locks from a handoff and that of wait-die failed fewer seeds than
  before, so the other seeds keep the earlier moves.
- **Conflicting operation mixes, clients that repeat one read, and client keys.**
- **A server isolated together with one client, and lost replies.** These were aimed at epoch confirmation and the
  watermark, and caught neither in 100 seeds. Seven safeguards therefore rest on their scripted tests.

## Fuzzing

Checksums and length prefixes reject nearly every byte-level change, so the mutator decodes an input, changes one field
through `CANOPY_FIELDS` and encodes it again, and the log target computes valid checksums.

| Found by | Failure | Fix |
| --- | --- | --- |
| `server` | An attempt with a pending request's id and another anchor waited forever | The attempt is dropped |
| `log` | A malformed record with a valid checksum escaped recovery as a `DecodeError` | A `DiskError` that names the directory; indexes are validated too |
| Undefined-behavior sanitizer, 6 of 20 seeds | A prefetch added an offset to a null pointer | Integer arithmetic |
| A cluster test of the thread sanitizer's build | Two classes were named `canopy::Task`, and a server ran the workload generator's destructor | Renamed in 6c13d5f |

After the first two fixes libFuzzer found nothing, in short runs on a busy machine: `server` 1,149 inputs, `log` 38,138, `batch`
100,503, `record` 50,413, `trace` 10,475 and `frame` 208,710. The coverage of `server` was still growing.

Treating a malformed record as damage was rejected: the cause is a bug that all replicas may share, and each would discard its data.

## The sanitizers' compiler

CPU seconds to compile with the address and undefined-behavior sanitizers, once each, on a machine shared with other work:

| | GCC 12 `-O2` | GCC 12 `-O1` | Clang 14 `-O1` |
| --- | --- | --- | --- |
| `shard.cc` | 29.8 | 19.1 | 16.3 |
| `scenario_test.cc` | 26.3 | 17.9 | 9.5 |

Clang was chosen. It also lets libFuzzer use the same build.
