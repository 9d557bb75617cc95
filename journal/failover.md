# Failover: registration, the seal and failure detection

The write outage may be 200 ms after a kill and 600 ms after silence, and a restarted server may
have an old disk. Options without numbers were rejected on paper, not built. Timings are from one
32-core machine with an unrelated load average of 20 to 44, so they are rough.

## The promise is never written to disk

A replica must remember the highest epoch that it has sealed. A disk write would put a sync into
every failover and would still be wrong on an old disk. Instead each process picks a random
incarnation, and a controller writes it into the map. A map that contains it was written after the
process started, so its epochs are at least every earlier promise. That one write is the
linearizable read, its nonce and the address registration, and it gives a restarted primary its new
epoch. The cost: a server cannot rejoin while etcd is down.

A backup likewise chooses the id of each session with the primary. Whatever carries that id was
sent after the backup started, which is what its catch-up target needs.

A new shard is a member change from the empty set, so empty disks need no exception in the seal.
A durable "intact" mark, written when a replica first catches up, keeps a half-filled disk from
counting as a log.

## Getting the most recent log to the new primary

- Always naming the replica with the longest log needs no transfer, but fails for a planned
  handover under load, where that is the old primary.
- A fetch protocol with its own flow control and snapshots would duplicate catch-up.
- Chosen: the seal reply carries the difference if it fits one window. Otherwise the candidate
  reports the better replica, and the controller names that one in a further epoch.

## Controllers have no election

Leases in etcd cost writes while idle and seconds to expire. Heartbeats between controllers miss an
active one that is cut off from etcd or from the servers. Instead every controller gets every report
and computes the same plan, and a standby writes a plan that stays unwritten for 40 ms.

Wrong guess: one read after a failed swap is enough. Random simulation found a swap that took effect
after that read, and its stale failover fired at the next unrelated change. Controllers now also
read the map every 2 s.

## Detection

Both backups must accuse the primary, because the seal needs both anyway. Detectors count at most
one heartbeat interval per clock reading, so their own pauses accuse nobody. Each epoch that fails
to serve doubles the timeout, up to eight times.

| Real processes, TLS, 64 creates outstanding, 1.5 to 3 million files | Longest write, three runs |
| --- | --- |
| `kill -9` of the owner | 43, 62, 90 ms |
| SIGSTOP of the owner | 412, 416, 422 ms |
| SIGCONT, catch-up and handover | 9, 13, 20 ms |
| Restart, catch-up and handover | 21, 28, 19 ms |

Eight servers, their controllers, etcd, a saturating client and 16 busy loops on one core caused no
failover in 20 s. Neither did stopping all processes for 3 s. An idle server used 0.5% of a core.

Wrong guess: a kill resets connections at once. Linux frees the memory before it closes the sockets.
With 8 million files (478 MiB) the reset came after 91 ms, and the failover then took 12 ms. A probe
with 2 GiB measured the time from the kill to the close of a descriptor, three times each:

| Memory | Time |
| --- | --- |
| 4 KiB pages | 492 to 553 ms |
| Transparent huge pages | 19 to 29 ms |
| Kept alive by a `clone(CLONE_VM)` child without descriptors | 0.2 to 0.3 ms |

With 4 KiB pages, the silence timeout is what bounds the outage of a large server.

## Each safeguard has a test that fails without it

Sixteen safeguards were removed, one at a time. Five removals passed the first version of the tests:
two had no test, and in three a retry, a later commit or another safeguard hid the damage. The tests
were extended until each removal failed one.

| Removed | Fails |
| --- | --- |
| The second sync; undo on a deposed primary | `DeposedPrimaryUndoesUncommittedEntriesWithoutStateTransfer` |
| Undo of an unfinished turn | `PrimaryThatIsDeposedWithinTurnUndoesThatTurn` |
| Epoch confirmation | `DeposedPrimaryAnswersNoRead` |
| Registration before any answer | `RestartedBackupConfirmsNothingBeforeItHasReadTheEpoch` |
| A new epoch after a restart | `RestartedPrimaryNeedsNewEpoch` |
| Eligibility in the seal | `RestartedReplicaCountsTowardNoFenceOfTwo` |
| Catch-up to the appended index | `RestartedReplicaCatchesUpToLastAppendedEntry` |
| Two intact disks | `StaysDownWithOneIntactDisk` |
| Yielding to a more recent log | `YieldsIfDifferenceExceedsWindow` |
| Activation before serving | `ServesOnlyAfterEtcdHasTheNewMembers` |
| The marker before activation | `ChangesMembersOnlyAfterMarkerIsDurableOnNewMajority` |
| No vote for a joining replica | `JoiningReplicaHasNoVoteBeforeItsEpoch` |
| Undo at the end of a snapshot | `SendsStateTransferToBackupThatTheMajorityNeeds` |
| A checkpoint waits for its commit | `RecoveryIgnoresCheckpointWithUncommittedEntry` |
| Undo aborts a checkpoint | `UndoAbortsCheckpoint` |

## Early failover and slow servers

Detection took 400 ms, and a slow server kept its shards. [The manual](../docs/replication.md#early-failover) describes the chosen rules, and [the series on 64 servers](wide-split-series.md) has their
effect on a paused owner and their false failovers. The alternatives and the simulator runs behind the thresholds were not recorded. [A later series](fault-series.md) compares both mechanisms with none.
