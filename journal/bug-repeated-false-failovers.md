# Short stalls caused series of failovers, and `degraded` for minutes

Found in the runs on 64 machines (70 false failovers an hour), and by the test of the operations guide on a loaded machine.

**Symptom.** With the default `adaptive_failover`, each stall of a busy primary above 80 ms caused a failover, and two of them marked its server as slow.
The mark could last indefinitely. The tests of real processes had turned the setting off.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| A backup raises its timeout with the gaps that it sees, but a failover ends its epoch, so it never sees a gap that is long enough to matter. | If the old primary answers within 200 ms of a failover, the controllers delay early failovers for 10 minutes. Longer stalls would miss the 300 ms bound, and suspend nothing. |
| One fault counted twice if the server lost two shards in separate versions of the map. Real processes logged "failed twice within 6 ms". | Failovers within 500 ms count once. |
| Any 1.1 s of high latency restarted the whole backoff, of up to 16 minutes. | It extends the backoff to 5 s. Silence for the full timeout still restarts it. |
| A mark up to 16 minutes after the last one doubled the backoff. | A mark for latency doubles it only within one backoff after the recovery. |
| `cluster up` and `cluster start` waited 30 s for a slow server's backoff. | They ignore the mark. |

**Cost.** During the suspension, a silent primary is detected [after 240 ms](bug-pausing-server-never-marked.md). A primary that loses only its backups also starts one. The suspension is for all
servers, because one per server would still allow six false failovers per hour and server. A restarted controller forgets it. Separate machines were not measured again.

**Tests.** `FalseFailoverTest`, `SlowBackoffTest`, `PrimaryPolicyTest`. The tests of real processes, the operations guide, the dashboard and the upgrade now run with the default setting.
The mount and quota tests also run with the balancer. A fault test injects its next fault while a server is still marked as slow, because the backoff would outlast its workload.
