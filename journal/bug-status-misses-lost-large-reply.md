# `status` called a shard unavailable if its link lost large packets

Found by a model that tested the control plane.

**Symptom.** The path to one server dropped packets above 1,280 bytes, as a tunnel can. All shards served, but a quarter of the runs of `canopy status` said `unavailable`, and advised to restart that server.

**Cause.** A server checked once, after 100 ms, whether a large reply had been acknowledged. A socket reports no stall just after a packet has arrived, and the waiting client sends its `kNoticeRoute` at that very time.
The check was then dropped, and a status call has no retransmission.

**Fix.** That message starts a check of its own, which costs one system call per client that has waited 100 ms. It also covers a reply too small for a check. Retransmitting the call would not have helped, because its reply would follow the lost one.

**Test.** `LargeStatusReplyTest.StatusReachesAServerWhoseFirstCheckMissesTheStall`. On real processes, 60 of 60 runs of `status` now report `degraded`.
