# `rebuild-map` reported an unknown outcome after a refused connection

Found by a model that tested the fix for [a lost reply](bug-rebuild-reports-failure-after-lost-reply.md). Not in a release.

**Symptom.** With controller 0 down and a map in etcd, the command said that it "may have rebuilt" that map, and exited with 4 instead of 1.

**Cause.** A refused connection counted as an attempt with an unknown outcome.

**Fix.** It no longer counts. A timeout or another network error still does, because the client does not record whether the request was delivered.

**Tests.** `RebuildMapTest.ReportsDefiniteRefusalIfFirstControllerIsDown`.
