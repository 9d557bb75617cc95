# A step of the wall clock erased the trash

Found by a model that tested the policies.

**Symptom.** Two of three servers were 8 days ahead for 35 s. A removal of a minute ago was gone, with its contents.

**Cause.** Expiry trusted the median wall clock.

**Fix.** Each shard stores its wall and logical time, and detects when they diverge by over a minute. A forward step delays expiry by its size. That also protects removals made while the clock was late,
because the correction is a forward step. The delay ends once a whole retention period of uptime has passed since the step, so a clock that started in 1970 does not stop expiry.
A logical time in each removal would not cover existing ones, and restarts with a restored backup.

**Cost.** A stop of the whole cluster looks like a step, and delays expiry by its length. The delay shrinks by 1% of the uptime, so a clock that stays wrong shortens a period by 1%. One record per shard, which release 0.2 ignores.

**Tests.** `TrashClockTest`.
