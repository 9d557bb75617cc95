# Calls waited for seconds after two shards had reconnected

Found by a model that read the timers after [a simulation that never finished](overload.md).

**Symptom.** After messages between two shards had been lost for seconds, a call that needed a grant or a probe waited up to 2.56 s more.

**Cause.** A connection reset restarted the backoff of channels, hints and revocations, but not that of grant requests and probes.

**Fix.** It restarts those that went to that shard and that a task waits for, also behind an earlier probe of the same query. The others keep their backoff: a dead
server refuses a connection every 50 ms, so they would never expire, and an overloaded third shard would get no relief. Their number is [limited](bug-probes-flood-during-outage.md).

**Tests.** `RetransmissionLatencyTest`: 1.9 and 1.6 s before, and under 300 ms now.
