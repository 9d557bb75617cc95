# An added server ignored an earlier step of the clock

Found by a model that tested the [delay of expiry](bug-clock-jump-erases-trash.md).

**Symptom.** A file was removed while all clocks were 8 days late. After their correction, its directory moved to an added server, which erased the removal.

**Cause.** Each shard measures the delay itself, and a new one started without any.

**Fix.** While a shard delays expiry, each of its channel batches carries its clock's state. The receiver takes over a state that delays expiry by over a minute more than its own,
and logs it with the batch. States are compared by the delayed time that they give, so a step that both shards have seen counts once.
Release 0.2 ignores a field of `ChannelBatch`, but would not acknowledge a `Handoff` with one.

**Cost.** About 25 bytes per batch while a delay lasts.

**Test.** `TrashClockTest.RemovalUnderLateClockSurvivesMoveToAddedServer`.
