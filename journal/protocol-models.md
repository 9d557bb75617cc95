# The Spin models

The implementation has rules that only reasoning supported: tickets on grants, one retry record per
lane, transactions that follow their key, and recovery from two intact disks. The models in `spec/` were
written from the code. They found no hole within their bounds. Each of the 28 switches that remove a
safeguard or an assumption gives a counterexample.

## One model of a shard

Separate models of handoff and commit would be smaller, but the doubt was about their combination. The
two are therefore scenarios of one model. Records are version numbers, and the property is that every
read is current at the decision, from which the absence of directory cycles follows.

Wake-ups are explicit, so a lost one leaves a task unfinished. Every fault has a budget, so any cycle of
states is a livelock, and one acceptance label finds both forwarding loops and deadlocks that
retransmit forever.

## State counts

| Configuration | States |
| --- | --- |
| Failover: 2 epochs, 2 restarts, one write per epoch (first version) | 3.3 million |
| With one write in all, symmetric backups, and finished epochs erased | 0.55 million |
| Failover: 3 epochs, 2 restarts, 2 disk faults | 18.6 million |
| Replacement of a member, 1 restart, 1 disk fault | 7.8 million |
| With no stream to a server that cannot join later | 5.3 million |
| Handoff: 2 moves, 1 retransmission, 1 failover | 2.7 million |
| Commit, `PAIR`: 1 move | 4.1 million |
| Commit, `PAIR`: 1 grant fault | 19.7 million |

`ANCESTOR` with a move, a failover and a grant fault together was stopped before it finished.

## Switches that at first found nothing

Each showed a bound or a scenario that was too small.

- `NO_MARKER_RULE` needs four epochs and a write; markers alone do not show it.
- `NO_TICKET_RENEWAL` passed in `PAIR`, where a common entry serializes the two renames. `ANCESTOR`,
  in which a second request reuses a cached grant, finds it in 50 states.
- `NO_SHARER_HANDOFF` needs two moves with two shards: after one, the sharer is the owner.

## Reads and sealed trees

`reads.pml` and `tree_seal.pml` were written from the code, by a language model that had not written it. Neither found a defect, and each of 15 removed safeguards
has a counterexample, as does a lease under a stopped clock. Early failover needs no model: `failover.pml` replaces a primary at any time.

| Passing configuration | States |
| --- | --- |
| Reads: 1 and 2 writes | 3.3 and 28.0 million |
| Reads with a lease: 0 and 1 writes | 0.4 and 7.6 million |
| Sealed tree: 3 and 4 commands | 0.1 and 2.2 million |

## Rows that are announced before their commit

A turn of `shard/` is durable, so `announcement.pml` is a model of its own, with one key, three shards and one durable message. It found no defect: 3 moves with
2 failovers have 0.7 million states, and with 3 failovers 4.1 million. A raise of the generations by 0 or 1 leaves a wrong hint for ever, as does an announcement
during an uncommitted acquisition, which needs two failovers. Without the release at a newer hint, the message stays parked.
