# Calls that waited for a dead shard saturated a healthy server

Found by a model that tested [the restart of backoffs](bug-backoff-ignores-connection-reset.md), which had caused it. No release had it.

**Symptom.** While 20,000 calls waited for a shard whose server refused connections, their own server used all of its CPU time, and an unrelated `mkdir` took 2 s.

**Cause.** Each refused attempt, one per 50 ms, is a disconnect, and restarted the backoff of every awaited probe and grant request.

**Fix.** A disconnect restarts at most 16 of each. The first message from that shard afterwards restarts all, at most once in 5 s.

**Cost.** With more than 16 waiting, a second reconnection within 5 s leaves the others their backoff.

**Tests.** `ProbeBacklogTest`: 200 calls cause 12,000 retransmissions in 10 s, against 196,000 before and 7,700 without any restart.
