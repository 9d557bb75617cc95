# A shard refused retransmissions right after an outage of over an hour

Suspected by a model that tested the core, and reproduced in the simulator.

**Symptom.** A mutation that was waiting for the shard failed with `ETIMEDOUT` when the shard returned, before its own timeout.

**Cause.** The shard's logical time had stopped during the outage. Until it heard a peer, the request's time seemed over an hour ahead, which is refused as expired.

**Fix.** In its first 30 s, a primary tells the client to repeat such a retransmission later. One whose time is really wrong fails up to 30 s later than before.

**Tests.** `LaggingShardTest.RetransmissionDoesNotExpireBeforeTheShardHasHeardAPeer`.
