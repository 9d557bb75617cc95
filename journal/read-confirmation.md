# Reads that wait for no commit

## Problem

Every reply waited for all earlier log entries, and under load there nearly always is one. On 32 separate machines the median read took as
long as the median write, 7 to 9 ms, where an echo took 2.1 ms. Reads are 82% of the traffic, and a client's writes queue behind them.

## Design

**Bypass.** Two tables of 4,096 buckets hold the last entry that wrote each record and each directory. A run takes the maximum over its
reads, absent records and cached path resolutions included. If that entry is committed, and so is every import, export and range
erasure, the reply needs only a confirmed epoch. Failed mutations could qualify too, but a relayed reply can arrive twice, and a client
counts the answers to a mutation's attempts.

**Relay.** Those replies ride in the next `Append` to one eligible voter, which with the primary is a majority that was in the epoch
after the execution. They add no `Append`: one confirmation is still outstanding at a time.

**Lease.** The backup grants at most its own setting, and reports that setting when it is sealed. A new primary therefore knows how long to
wait without any stored state. A request for a confirmation starts a new round, because the answer to an earlier `Append` of the same
round would have extended the lease beyond its start.

## Figures

From the simulator only: `task-directories`, 32 servers, profile `tunneled`, **one seed**. The onsets vary too much between seeds to rank the
modes. [Separate machines](burst-series.md) did not confirm the gain of the relay. The bypass was not measured against the same build without it.

| Mode | Median read | Median write | Packets per operation | Onset p99.9 |
| --- | --- | --- | --- | --- |
| Bypass, the primary replies (four hops) | 6.8 ms | 7.8 ms | 3.83 | 1,098 ms |
| Bypass and relay (three hops), the default | 5.0 ms | 7.5 ms | 3.96 | 346 ms |
| Bypass and a lease of 20 ms (two hops) | 2.5 ms | 7.2 ms | 3.76 | 477 ms |

The lease was [removed](bug-stopped-clock-breaks-lease.md), because a stopped clock makes it wrong.

Not built: the client asks a backup for its epoch in parallel. It takes two hops without a clock, but two more messages per read, and the
primary may use only grants that it stored before its last confirmed round.

## No relay under load

On separate machines the relay had shown no gain for 17% more packets. A relayed reply cannot carry the acknowledgement of its request, so the primary sends that by itself.
The simulator showed a second cost. On a slow network the backup's answer often waits for a sync, so the primary repeated more batches than it had relayed messages (11,568 against 8,041 in one second).

So 0.4 relays only without concurrent load, where the hop matters and packets do not. `relay_reads = true` restores the former behaviour.

| | Always | Not under load |
| --- | --- | --- |
| Simulated `hard-links`, 16 `tunneled-slow` servers, 936 processes, one seed (against `relay_reads = false`): packets per operation before the burst | 3.82 | 3.45 |
| The same: median read; median write in the burst; onset p99.9, ms | 10.0; 81; 412 | 12.7; 67; 371 |
| `task-directories`, 16 servers and 8 client processes on one machine, three runs: median read, ms | 1.40, 1.09, 0.98 | 1.46, 1.34, 1.33 |
| The same: onset p99.9, ms | 18.8, 7.3, 10.0 | 10.6, 7.9, 8.9 |
| The same: server CPU µs per operation | 68, 66, 69 | 68, 69, 68 |

Eight client processes keep their connections so busy that no acknowledgement travels alone, so there the change only costs 0.3 ms per read. Separate machines have yet to confirm the gain.

Nothing changes for 64 servers and 936 processes on one machine at a tenth of the full load: 625 operations/s per server are not concurrent load. Both settings sent 7.4 to 7.7 TCP segments per operation in three runs, heartbeats included.

## The relay for few client processes

That 0.3 ms was why the median of `steady` had risen by half against 0.3. Without the relay, a read waits for three coalesced turns instead of two; writes had not changed.
A server now relays under load too if at most 32 processes send it requests, on average at least 200 per second each. Loads of many processes keep the behaviour above.

| `steady`, alternating runs | Median read, ms | Median write | Server CPU µs per operation | TCP segments per operation |
| --- | --- | --- | --- | --- |
| No relay under load | 1.21, 1.22 | 2.11, 2.14 | 69, 70 | 2.2, 2.3 |
| **Relay for few processes** | 1.01, 0.91, 0.89 | 2.40, 2.26, 2.16 | 85, 84, 82 | 2.9, 2.9, 2.9 |
| An earlier series: no relay | 1.23, 1.16 | 2.26, 2.06 | 87, 77 | 2.7, 2.4 |
| The same: always | 0.81 | 2.22 | 84 | 2.7 |
| The same: always, with turns 700 µs apart instead of 480 | 0.92 | 2.35 | 71 | 2.7 |

Wrong guess: that the relay is free on busy connections. **It cost a fifth more CPU time in the first two rows,** though not in the earlier series or in `task-directories` above. Longer turns recover that time, and reads stay faster.

## Further confirmations on a slow network

On 64 separate machines, a read spent 8.1 ms in its server, as long as a write, where a round trip took 5.3 ms. With one request outstanding, a read waits for the end of the previous round trip and then for its own.
Once the round trip exceeds 2 ms, an Append that is sent anyway now asks for a reply, if a read waits and that backup was last asked half a round trip ago.

Simulated `task-directories`, 16 servers, 936 processes; means of three seeds for `tunneled`; `tunneled-slow`:

| | Median read, ms | Median write | Packets per operation |
| --- | --- | --- | --- |
| One request at a time | 6.5; 13.1 | 8.6; 18.4 | 4.06; 3.82 |
| A second one in a message of its own | 5.8; 12.3 | 8.4; 18.1 | 4.37; 3.94 |
| Four, to alternating backups | 5.9; 11.8 | 8.7; 18.2 | 4.61; 4.07 |
| **Only in Appends, two per round trip and backup** | 6.2; 12.0 | 8.4; 17.9 | 4.22; 3.92 |
| Three, with four Appends per round trip instead of eight | 6.1; 11.6 | 8.6; 18.2 | 4.15; 3.88 |

At full size on `tunneled-slow`, six trials had a median onset of 93 ms instead of 95, and a longest write of 158 instead of 167. The last row delayed a burst's first reply from 35 to 47 ms. Separate machines have yet to confirm the gain.

## What the tests catch

| Removed | Scripted tests | Random stale reads |
| --- | --- | --- |
| The dependency on a record | Fail | Pass |
| The dependency on a directory | Fail | Fail |
| The dependency of a cached path resolution | Fail | Pass |
| The new primary's wait for a lease | Pass | Fail |
| The check for an uncommitted change of ownership | [Fail](weakened-tests.md#safeguards-without-a-test) | Pass |

The last one mostly overlaps with the marks that an import and a range erasure leave. The random seeds found a stale read with a lease and a wrong clock.

## A congestion that was not caused by reads

The random simulations first drew the mode from their generator, which shifted all later draws. Seed 85 of `RandomBackupTest` then never
drained its workload. It had `turn_bytes=1`, `window_bytes=100`, `fragment_bytes=200`, `link_timeout_ns` and `retransmit_interval_ns` of 2 ms,
a network delay of up to 2 ms, and no relay of reads. Links kept switching to relays, and probes and grant requests were retransmitted
without end.

Two guesses failed: a repeated grant request no longer logs an entry, and a backoff up to 2.56 s instead of 128 ms was tried and dropped.
Later changes paced fragments independently of the replication window, kept held input during a backlog ([bounded-work.md](bounded-work.md)) and stopped
relays from flapping ([broken-links.md](broken-links.md)). They were not measured separately on this configuration.

The settings above did not suffice to reproduce the failure at e62b165 (0 of 200 seeds). With four servers, no socket buffer, a cache of two grants and a hold
timeout of 1 ms as well, 4 of 250 seeds failed there, and none after those changes. `CongestedBackupTest` runs 25 of them, one of which failed.

## Thresholds of the defaults in 0.4

Without `relay_reads`, backups send the replies unless over 32 client processes cause concurrent load. `sync_interval_us` applies only while a shard has four commits or eight replies in progress.
The receiver threads of `sender_threads` run only if a tenth of the cores is unused.
