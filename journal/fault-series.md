# Faults under load, on separate machines

Do early failover and the handover from slow servers pay for their false alarms, and do the relays work outside the simulator? `on` is the default, and `off` is `adaptive_failover = false`.
Times are in ms, and the phases are those of [the series script](../docs/benchmarks.md#a-series-on-separate-machines). No finished run had a wrong or unknown result, or a difference in its tree.
No outlier among the machines was replaced; the sets with an echo had one to three.

## A quarter of the full load

16 servers and 20 client machines. Sets A and B ran d1db684, and set C ran 201dee3, which has the first fix below. Their echo p99.9 was 29, not measured, and 66.

| Fault | Set | `on`: longest write at its beginning | `off` |
| --- | --- | --- | --- |
| The burst's owner pauses for 3 s | A | **3,024** | 929 |
| | B | 233, 457 | 517 (645 later) |
| | B, and that owner also runs a slow server's shard | 410, **1,025** | |
| | C | 377 (423 later), 471, 274 | 894, 978, 758 |
| It is killed | C | 555, 212, **3,950** | |

| Fault | Set | `on`: longest write from 2 s; p99.9 before, and from 5 s | `off` |
| --- | --- | --- | --- |
| Stopped for 80 ms of every 100 | A | 75; 33, 45 | 363; 31, 238 |
| Stopped for 600 ms of every 1,500 | A | 132; 48, 33; two failovers | 536; 62, 434; six failovers |
| 20 ms more delay | A | 110; 34, 44 | 201; 127, 130 |
| 100 disk operations/s | A | 73; 32, 40 | 213; 38, 51 |
| It receives nothing from the next server | A, B | **1,036**; 46, 49 and **828**; 32, 27 | |
| | C | 318; 84, 72 and 130; 72, 78 and 254; 62, 157 | |

The delay and the disk limit began up to 1 s after the nominal time. `on` had the shorter longest write in every pair but the first, so it stays the default.
Its cost is that a starved machine loses its shard too: most runs marked one or two servers that had no injected fault.

## Three faults of the relays

The simulator answers `is_stalled` from its list of blocked links, so it never gave a false positive. It reproduced none of the bold figures.

1. **`TCP_INFO` shows a stall after any idle period.** The check was "data is unacknowledged, and the last acknowledgement is 100 ms old". That also holds for one round trip after a new send.
   A backup answers reads, so a client often hears nothing from a primary for 100 ms. It then relayed a request through the next server, and lost it if that one was paused or was the end of the broken link.
   The traces showed one to five single calls per run that took the client's timeout of 1 s. The fix is a second check 100 ms later (201dee3); set C had no such call, although one `stat` took 359 ms.
   Wrong guess: that two checks suffice. Both can hit a fresh send, so the second must require 200 ms without an acknowledgement (637778e).
2. **A backup kept a dead relay for 5 s.** After a stall, a server sent all of that client's replies through the lost reply's entry server, until the client's next direct request. A slow server runs no shard,
   and gets no request. In the run with 3,950 ms, all long calls were reads of one process, and they began 170 ms after the kill. The run with 3,024 ms lost its trace, but also had a server without a shard.
   Now each reply returns through its own entry server (637778e). The cause is inferred from the trace and the code; the four runs below had no such outage, which is too few to prove the fix.
3. **Late pings sustained a congestion.** 1,000 servers on 100 machines never loaded their tree. The handshakes of the full mesh delayed the pings, each late ping caused up to five more through relays,
   and each new relay repeated everything unanswered. After two minutes, with no client progress, a machine sent 88,000 packets/s, one server had logged 27,000 changes of relay, and there had been 3,500 failovers.
   Retries are now limited to 40 per second and server, and an idle link is not pinged while it connects (8eba7a8). In a simulation of 32 servers with slow links, relayed pings fell from 37,966 to under 10,240.

## The full load

64 servers and 78 client machines, 637778e, one burst, one run each. The echo had a median of 2.2, p99.9 of 34 and a maximum of 121.

| Fault | Longest write before it | At its beginning | From 2 s | Onset | Relief | Median write | Slow servers; false failovers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Pause, `on` | 933 | 754 | 466 | 565 | 1,000 | 13.7 | 1; 0 |
| Pause, `off` | 496 | 2,420 | 2,060 | 1,245 | 2,050 | 18.0 | 0; 0 |
| Kill, `on` | 427 | 823 | 872 | 541 | 850 | 19.5 | 5; 0 |
| A fifth of the CPU time, `on` | 559 | 432 | 684 | | | 17.5 | 4; 1 |

All miss 300 ms, and so do the seconds before the faults. One starved client machine held 80 and 58% of that earlier tail in the two pause runs. In the `off` run a starved server, which `on` would have relieved,
held 58% of the later tail. With `on`, the largest single causes after the fault are commits and the primaries' receive queues, 25 to 30% together.
Median writes were 14 to 20 ms, against 10 in [the previous series](wide-split-series.md) with a like echo. Whether the machines or the build caused that is open: no run of 0.1 was made on this set.

## Many servers

Each server adds 200 operations/s and 100 clients.

| Design | Servers; per machine | Result |
| --- | --- | --- |
| Unlimited retries of pings, controllers on one machine | 1,000; 10 | The collapse above |
| Limited retries, controllers on three machines | 1,000; 8 | No failover in the first 55 s, by when the replay had begun. No result after 180 s |
| Limited retries | 384; 8 | Onset 161, longest write 265, around a kill 86, CPU 384 µs per operation |
| Limited retries | 64; 8 | With a tenth of that burst: 43, 49, 39, and 419 µs |

The second row changed three things together. Its machines were returned before their logs were saved, which was a mistake: a collapse under load cannot be told from a slow check of the final tree.
It was not repeated. **The target at 1,000 servers is thus unmeasured**; the [simulated bursts](large-cluster-costs.md#1000-simulated-servers) miss it.

## Power losses

Five servers of two cores, 4437e25, 63 s, 9,500 operations/s and 143 moves. Three single power losses, one of all servers, a partition of one link, a pause, 20 ms of delay and a clock step of one hour.
Both histories (578,675 and 18,600 operations) are linearizable without an unknown outcome, the tree is exact, and fsck finds the 15 replicas equal. The longest write took 2,254 ms; all servers were down for over a second.
Power losses at the full load were not repeated after 0.1.

## Power losses with the features of 0.4

**Question.** Only separate machines really drop unsynced writes. Does everything acknowledged survive that with several shards per server, AIO log writes, quotas, the trash, snapshots and writing mounts?

Five servers of two cores, c9ea3624, ten shards, 83 s. The clients, two mounts and the data directory were on a sixth machine, which had no fault. Four single power losses, one of them behind a partition, two of all servers, and a pause.

| Check | Result |
| --- | --- |
| `write-rename` under a quota, `task-directories` with a trash, and `races`: 934,561, 220,223 and 24,000 operations, beside 139 moves | Linearizable, without an unknown outcome. Both final trees are exact. |
| The mounts sync and rename 1,354 files, and append their names to one log | No error, and no file or line is lost or repeated. |
| 25 snapshots | None was refused. Each has all the files and lines that preceded it, and lists the mounts' directory the same at the end. |
| fsck | Clean; the 30 replicas agree. |

The longest write took 3,194 ms; all servers were down for over a second.
