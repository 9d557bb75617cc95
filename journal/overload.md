# Retransmission under overload

## Problem

Seed 173838 never finished after its faults had stopped. It combines a 2 ms retransmit interval with servers that handle one message
per turn at 150 µs each. In its last 30,000 trace lines one shard handled 1,254 revocations, and a grant reply that arrived
was already obsolete. On real processes, writes needed up to 5.5 s more after a 2.3 s outage ([independent check](independent-check.md)).

## Between shards

Reading every timer found five sources of positive feedback. `SlowReceiverTest` delays one shard's answers for 100 intervals:

| Source | Before | After | Change |
| --- | --- | --- | --- |
| Channel queries | 103 payloads | at most 15 | Backoff |
| Range hints | 103 payloads | at most 15 | Backoff |
| Revocations, with 20 writers of one record | 2,919 payloads | at most 16 | One timer per record, with backoff. Each writer had polled with a revocation of its own. |
| Queued reports of one gap | 100 retransmissions of the whole outbox | 1 | At most one per query sent since the last |
| A probe reply that arrives after a retransmission | Discarded, so a round trip above 2.56 s never completed | Accepted | All transmissions share a ticket; overlapping segments are dropped |

The first diagnosis named only the three fixed intervals. Backoff per writer would have left the factor of the writers, who multiply
as their clients retransmit.

Backoff alone lengthens a recovery by up to 2.56 s. TCP loses a message only with its connection, so a connection reset and a new epoch
restart the backoff of channels, hints and revocations for that shard. Two tests require the recovery within two intervals. They pass
before and after the change, and fail without the restart. Grant requests and probes restart only at a new epoch, as before.

## Clients

A timeout cannot tell a lost request from a queued one, but the order of replies can. While a server answers only requests that were sent
before an attempt, that attempt is still queued, and each such reply restarts its timeout. Once a later request has been answered, or the
server is silent, the timeout is as before. 800 creates on a simulated server that needs over 3 s for them caused 1,970 retransmissions
before, and cause none now.

Longest write in seconds, when all five servers are killed and restarted 2.0 s later. The servers' build is the same throughout.

| Client | 25,000 operations/s on 32 cores, alternated | Retransmissions, thousands | 5,000 operations/s on one core | Retransmissions, thousands |
| --- | --- | --- | --- | --- |
| Without pacing | 4.7, 3.3, 4.7 | 265 to 287 | 7.8, 9.4, 9.6 | 150 to 160 |
| Paced by the number of outstanding requests | 5.1, 3.9, 3.9 | 205 to 219 | 7.6, 7.7, 9.5 | 142 to 186 |
| Also not retransmitting queued requests | 3.1, 2.8, 3.7 | 182 to 206 | 5.6, 6.5, 7.9 | 114 to 122 |

The workload is `write-rename` from one process, and every result was right. The nine one-core runs ran at once, each cluster with its
client on a core of its own. Pacing by itself has no effect on the outage that three runs can show.

Not solved: a request that is forwarded to an overloaded shard is overtaken by others, and is still retransmitted after a second.

## The 8 s after a total power loss

The suspects were connections that nobody had closed, the 5 s `TCP_USER_TIMEOUT`, and the client's backoff. The 32-core runs above drop all
packets during the kill and destroy the dead processes' sockets, so that a peer gets a reset only when it sends. That did not reproduce it:
the longest write was 5.1 s, and 3.5 s in one run that also killed the controllers and etcd. In the simulator, writes resume within
300 ms of the restart after outages of 0 to 12 s (`WritesResumeSoonAfterATotalPowerLoss`). A shortage of CPU time does give 8 to 10 s,
and the original run had one client process and preceded the pacing. That is the likely cause, but its logs were not kept and it was
not repeated on separate machines.

One narrow case remains, from reading: a peer that loses power during a handshake holds up that attempt for its timeout of 10 s.

## The limit of new lanes

Each retransmitted mutation retired its lane, and so added a retry record. After 262,144 of them a shard refused the process's new lanes
for the rest of an 11-minute period. Eight rounds of 32,768 outstanding requests suffice. Both `RequestStreamLimitTest` cases hung before.

| Option | Verdict |
| --- | --- |
| A higher limit | Rejected: sustained overload reaches any limit. |
| Never retire, and keep a sequence floor per lane on both sides of each handoff | Rejected: every handoff would carry every lane. |
| Retire only if an attempt stayed unanswered | Chosen. No server duplicates a request, so no copy remains. The Spin model has the rule, and `NO_REQUEST_STREAM_RETIREMENT` fails. |
| A token bucket instead of a period | Chosen too, for lanes lost with a connection. At the limit a process gets 397 new lanes per second, so 32,768 take 83 s, within the timeout of 120 s. |

`RefusesRequestStreamsBeyondLimit` expected exactly the limit. It now allows the refill during the test, and sends 65,536 excess requests instead
of 1,000. `ClientAtTheLimitIsThrottledAndDoesNotTimeOut` checks the exact bound in simulated time. No second reader has checked that change.

## Copies on a slow link

15 of 122,000 seeds did not finish in 60 s, all with servers that receive 1.3 MB/s and with records or keys of several kilobytes. Backoff had bounded the *rate* of
retransmissions, but not the copies in a queue. A temporary log of every message between servers showed send queues of up to 61 MB, almost all copies:

| Copies of | Seen in | Why | Change |
| --- | --- | --- | --- |
| Answers to probes and grant requests | 8 seeds | A retransmission has 300 bytes and its answer 10 to 80 kB. Each was answered. | An answer above 1 KiB is withheld from a retransmission. A token returns behind the first answer, and only a requester that still lacks it asks again. |
| Pages of range hints | 2 | A page of deep keys has 100 kB. | An empty message asks whether the page was lost. A periodic repair page has at most 16 KiB of keys. |
| The whole outbox of a channel | 1 | A gap counted if *any* query had been sent since the last retransmission, even if an older query had found it. | The report repeats the query's retransmission count. |
| The log excerpt in a `FenceReply` | The congested mode | One copy per heartbeat of the candidate, with default replication settings. No shard served again before the timeout. | One excerpt per position of the candidate |

A link monitor that takes the backlog for a broken link makes it worse, because each new relay restarts the backoff. That is unchanged, and now costs only small messages.

The log named only the first message of each payload, and seed 129290 was not traced. Two seeds (62487 and 65956) were saturated by replication, snapshots and false failovers instead. A backup answered every fragment, which doubled the messages
of a transfer. And only a backup knew that its peer's messages wait behind a large one; a candidate and a primary counted that time as silence. Seed 100540 had no backlog:
a limit of 501 bytes on held input dropped probe answers, and each loss cost up to 19 s of backoff. Nothing was changed for it.

A protocol change alters every schedule, so the old seeds prove nothing afterwards. `canopy_simulator --congested` forces those servers and records on any seed:

| Build, cumulative | Seeds | Timeouts |
| --- | --- | --- |
| Before | 480 | 5 |
| The first three rows above | 960 | 2 |
| Fewer replies to fragments | 2,000 | 2 |
| One excerpt; a candidate counts transfers | 3,000 | 5 |
| A primary counts transfers | 3,000 | 1 |

The steps after the first are too small for these counts to separate. **The congested mode is not free of failures.** The traced timeouts of the later builds were links saturated
by the balancer's moves, at thresholds of two or four writes, and by the failovers that this caused; most still completed calls. The last one, seed 2663, was not traced. In that run the checker also failed twice: once inconclusive, since [repaired](linearizability-checker.md#six-more-inconclusive-histories), and once at the limit of CPU time.

At b7c6ed4, seeds 520, 828, 1036, 2041, 2663 and 2847 of the first 3,000 exceed the 60 s. In the two that were traced, one server sends 7,500 to 8,300 fragments/s to peers that each receive at most 6,700 messages/s,
moves continue, and so do calls. They are slow, not stuck: in a temporary build with a timeout of 900 s, the last call of each returns after 78 to 178 s, and all checks pass. The timeout stays.

Rejected without being built: suppressing retransmissions while the local send queue is long, which cannot see a relay's queue or the socket buffer, and starves a lost message
behind a long move; and a token per transmission, which would defeat the removal of duplicates among deferred queries. The cost is one more round trip after a large message is really lost.
