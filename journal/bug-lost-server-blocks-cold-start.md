# After a site outage, one lost server kept its shards down

Found by a model that ran a site's procedures.

**Symptom.** All servers but one returned. Its three shards stayed down, and `server drain` only waited.

**Cause.** The seal of restarted replicas needs all three members, and a member change needs a serving primary.

**Fix.** `server drain` declares such a server [absent](cold-start.md#the-barrier), and the seal counts it as an empty disk.

**Tests.** `ColdStartTest.OneLostServerStopsOnlyItsShardsUntilItIsDrained`, `ControlPlaneTest.DrainRecoversFromOutageWithoutOneServer`.
