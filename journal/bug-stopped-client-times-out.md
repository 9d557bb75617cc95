# A client that did not run for two minutes reported an outage

Found by a model that tested the clients.

**Symptom.** If the reader of `fs find`'s output stopped for 120 s, a third of the queries then failed with ETIMEDOUT on a healthy cluster. Ctrl-Z or a scheduler's suspension does the same to any command or library process.

**Cause.** The timeout counted the time in which the event loop did not run. The first turn afterwards reads only a part of the waiting replies, and failed the other requests.

**Fix.** `TimerDelay` measures by how much a due timer is late. From 1 s on, both trackers postpone their deadlines by that. Writing the output on another thread would not cover a stopped process.

Shifting a request's start time was rejected: it also bounds the age of the logical time that a reply carries. So a request has a deadline of its own. A later repetition of a change is safe, because the server refuses one whose retry record may have expired.

**Tests.** `ClientCoreTest.TimeoutExcludesTheTimeInWhichNoTimerRan`, `AdminTimeoutExcludesTheTimeInWhichNoTimerRan`.
