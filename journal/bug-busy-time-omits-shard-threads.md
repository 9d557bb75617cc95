# A saturated server with several shards looked two thirds idle

Found by a model that used the dashboard.

**Symptom.** With two shards per server, an overloaded shard's thread was 88% busy, but the dashboard, `canopy top` and `canopy_busy_seconds_total` showed 32%. The alert `CanopyServerSaturated` could not fire.

**Cause.** A server reported only its event loop's busy time. The balancer was not affected, because it reads each shard's own clock.

**Fix.** At each heartbeat, the server adds the time by which its busiest shard has exceeded the event loop. A sum over the shards would pass 100%, and the largest of their totals would fall at a failover.

**Test.** `BusyTimeTest.IncludesTheBusiestThreadOfAShard`.
