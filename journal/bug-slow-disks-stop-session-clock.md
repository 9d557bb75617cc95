# Slow disks stopped the session clock

Found by a model that tested the fix for [hung disks](bug-hung-disks-expire-sessions.md). Not in a release.

**Symptom.** With syncs of 600 ms and a session timeout of 1 s, a killed mount still held its lock after 50 s.

**Cause.** The primary updated the duration of a stall of commits only at a heartbeat. A session call that followed a commit's reply saw the duration from before that commit, and did not advance the clock.

**Fix.** A commit resets that duration at once. Calls during a wait of over one step still do not advance the clock, so such disks delay an expiry.
That is the cost of the fix for hung disks: the case above took 25 s in one run, against 8.5 and 12.7 s without that fix.

**Tests.** `SessionTest.SessionExpiresWhileEachSyncExceedsTheTimeStep`.
