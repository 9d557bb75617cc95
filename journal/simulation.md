# Deterministic simulation

## Problem

Recovery must be exact at every step of every protocol. Real processes reach a given interleaving by luck and cannot
replay it, so the protocol cores do no I/O and run unchanged on a simulated host.

## Decisions

- **A crash at a trace point does not unwind.** Throwing from the observer would run destructors that a real crash
  does not. A turn and the flush of its output are separate events instead, and the crash is scheduled between them.
- **The network is TCP, not datagrams.** The protocols may rely on order within a connection, so a message is lost
  only with its connection. Delaying one connection produces the reordering that exposed bug 5.
- **Crash points are recorded, not listed.** A run without faults records each turn that marks a trace point. The
  test repeats the run for each turn, commit stage and victim, so a new protocol step is covered without an edit.
- **Rare trace points get most of the faults.** An armed fault fires with probability 1 / (4 × the point's count so far).
- **Each round reads the whole tree.** With only a final read, the checker's search was inconclusive in 5 of 20,000
  seeds; in one, the order of two writes was first observed about 2,000 events later. With a read per round it was 1 of
  25,000. The checker improved at the same time, so the two gains are not separated.

## Bugs found

The generators changed between these runs, so the seeds identify the runs but do not replay on later commits.

| # | Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- | --- |
| 1 | 29 | `rename("/b/c", "/b/")` gave ENOTDIR; the model and Linux 7.3 give ENOTEMPTY | Trailing slashes were checked before ancestry | Reordered |
| 2 | 184 | A listing with attributes omitted a name that existed throughout | The client dropped an entry whose inode was replaced before its attributes were fetched | The entry stays, without attributes |
| 3 | 360 | Requests on deep paths never finished and held a lock on the root | A path with more remote records than the grant cache's capacity evicted its own prefix | Reserve capacity while a fetch is outstanding |
| 4 | 4094 | An unprivileged `mknod` of character device 0 was reported as a violation | The model lacked Linux's exception for whiteouts | Model corrected |
| 5 | 13093 | A backup stayed behind forever while it reported that it could take over | A snapshot chunk overtook an Append, which then cancelled the snapshot; later chunks were ignored | The snapshot restarts |
| 6 | 2564 | etcd held an epoch that no server ran | A swap of unknown outcome took effect after the controller had read the key again | Controllers reread the map periodically |
| 7 | 20764 | A listing never finished on an overloaded shard | A gather needed all segments from one transmission, and a part of each burst of replies was dropped | Only missing segments are requested again |
| 8 | 34518 | Requests never finished; one shard logged an entry every 2 ms | A transaction that polled an unresponsive sharer logged its unchanged record on each attempt, with a replication window of one entry | An unchanged record is not logged |

Mistakes in the simulator itself: fsck scanned the shards while the balancer moved a range (seed 1116), and a disk
was wiped before the replicas of an added server's shard had caught up, which is beyond the fault model (seed 6187).

## Runs

With bugs 1 to 7 fixed (commit 6a56d13), seeds 1 to 34,517 passed, and bug 8 was the only failure up to seed 55,000.
Seeds 1 to 30,000 made 20.0 million calls (5.1 million successful mutations; 818,000 transactions that visited another
shard), 1.7 million handoffs and 204,000 faults. A seed took about 0.09 s of CPU time on a machine shared with other work.

No seed reached `replication.repeat_fence`, `server.undo_unfinished_turn` or `controller.detect_lost_map`.

## Seeds 1 to 201,640

At commit 4e66769 all passed but two. Neither was a wrong answer.

### Seed 29656: three forwards after all moves had settled

Shards 1 and 4 were unavailable while a range moved, so their hints were lost. Only the periodic repair replaced lost
hints, at one page to one neighbor per 500 ms. About 340 ms after the recovery, a request visited shards 1, 4, 0 and 3.

Neighbors now acknowledge hints. The sender retransmits the oldest unacknowledged message every 40 ms, and at once when
the neighbor's epoch changes. A new primary sends its whole map. Rejected without being built: a faster repair, whose
delay still grows with the map, and hints in the redo channels, which would add log writes and use the handoff window.
The cost of the acknowledgements was not measured.

The seed passes on 4e66769 with the fix, but that proves little: it also passed with only the two new message fields,
which change the schedule. A temporary build therefore kept the old messages until the faults stopped. With the fix
left off, its log was identical to the failing one; with the fix enabled from that instant, the seed passed.
`LostRangeHintTest` fails without retransmission. A test of the new primary's map passed without the fix too, and was
dropped, so that path and the overflow of the retransmission queue have no scripted test.

### Seed 65330: an inconclusive search

The history is linearizable. An exchange of `/bulk/h` and `/h` was outstanding from event 58 to 840. For a while both
names were links to one inode, and the greedy planner appended the exchange there, before an unlink of `/h`, where it
had no effect. A listing contradicted that about 2,250 steps later. Backtracking revises the latest choice first, and
reached its work limit.

Before the exhaustive pass, the search now takes the 16 writes that were appended furthest ahead of their deadline, and
repeats the greedy strategy with each one postponed. The model still checks every step, so this cannot accept a wrong
history. On 4e66769 with only this change to the search, the seed passes in about 2 s. The work limit is unchanged.

With both fixes on the current code, seeds 1 to 500 passed.

## Seeds 1 to 200,000 at 65fb398

No seed had a wrong answer or a loss. In seed 173838, requests had not finished 60 s after the faults stopped. The cause was a congestion
collapse, which [overload.md](overload.md) describes with its fix. Over the following protocol changes, 6,000 new seeds passed, in four
runs on successive commits. The 200,000 were not repeated.

## 292,000 seeds after the speed work

| Commit | Seeds | Result |
| --- | --- | --- |
| bf158af | 1,000,001 to 1,072,000 | All passed |
| 8b740fd | 173838, and 2,000,001 to 2,200,000 | Two inconclusive searches; all others passed |
| affaffd, which changes only the mount | 3,000,001 to 3,020,000 | All passed |

Both inconclusive histories are linearizable. Each seed passed with a temporary restriction of its history, which can only remove orders:

- **2106630:** the search put an exchange of `/bulk` after two creates, and a listing contradicted that about 160 events later. It passes with the exchange ordered first.
- **2134215:** the search applied three creates with an unknown outcome, which a listing contradicted about 650 events later. It passes without them.

Planning the blocked listing at each earlier step resolved neither. [Repairing the order](linearizability-checker.md#repairing-the-order) later decided both.

## 130,000 seeds on the release candidate

| Commit | Seeds | Result |
| --- | --- | --- |
| a3e2bea | 4,000,001 to 4,020,000 | All passed |
| 43ee980 | 5,000,001 to 5,060,000 | All passed |
| 5756c88 | 6,000,001 to 6,050,000 | All passed |

## Three seeds during the work on 0.2

Seeds 7,000,001 to 7,006,000 at 1ca632d had two failures. None of the three seeds below was a wrong answer.

| Seed | Failure | Cause |
| --- | --- | --- |
| 946 at c1cd092 | Inconclusive | The history is linearizable. [The search](linearizability-checker.md#writes-with-an-unknown-outcome) missed a create and a `setxattr` with unknown outcomes. |
| 7005690 | Inconclusive | Linearizable too. A long listing needed a create and a rename of one file, both with unknown outcomes. |
| 7005537 | An outbox was not empty after 60 s | The rows of two shards alternated, and each shard merged its rows into the other's at the same time. That shifts boundaries and removes none. |

A shard now refuses a merge into a row that it has offered or is exporting. With only that change, the last seed makes 384 handoffs in all;
before, it made 56 in each second until the timeout. No scripted test covers this rule.
