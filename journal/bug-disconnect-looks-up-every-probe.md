# Each refused connection looked up the query of every waiting probe

Found by a model that tested [the limit on restarts of backoffs](bug-probes-flood-during-outage.md). No release had it.

**Symptom.** While 20,000 calls waited for a shard whose server refused connections, their own server used 80% of a core, against 60% if that server was paused.

**Cause.** The limit counted only the restarts. For each probe that no task held, a disconnect looked up whether a task waited behind it.

**Fix.** A disconnect makes at most 16 such lookups.

**Cost.** Later probes that no task holds keep their backoff until the first message from that shard. A disconnect still iterates over the probes, as each retransmission timer does.

**Tests.** `ProbeBacklogTest.RefusedConnectionLooksUpFewQueries`: 275,000 lookups in 20 s before, and 20,000 now.
