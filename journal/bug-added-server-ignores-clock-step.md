# An added server ignores an earlier step of the clock (open)

Found by a model that tested the [delay of expiry](bug-clock-jump-erases-trash.md).

**Symptom.** A file was removed while all clocks were 8 days late. After their correction, its directory moved to an added server, which erased the removal.

**Cause.** Each shard measures the delay itself, and a new one starts without any.

**Attempt.** A field of `Handoff` carried the delay, and the importer kept the later step and the longer delay. The test passed. But release 0.2 does not acknowledge a handoff with an unknown field,
so after any stop of the cluster of over a minute, a move during a rolling upgrade would block its channel. Such a field [takes two releases](../docs/protocol.md#adding-a-field).
Release 0.2 would ignore a field of `ChannelBatch` or `PeerHeader`; neither was tried. Expiring nothing during a shard's first period would also keep removals too long when no clock was wrong.

**Test.** `TrashClockTest.RemovalUnderLateClockSurvivesMoveToAddedServer`, expected to fail.
