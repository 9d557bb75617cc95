# Forwarded requests are not relayed around a link that loses only large packets (open)

Found by a model that tested the control plane.

**Symptom.** The link between two servers dropped packets above 1,500 bytes. After one forwarded request of 4 kB, a third of new clients' calls waited 1 s. `status` named no link, and called both servers unreachable.

**Cause.** Each traffic class has its own connection. `LinkMonitor` notices the stalled one of `kForward`, but then sends a small ping on that of `kShard`, whose answer clears the suspicion. Those of `kReplication` and `kBulk` are not checked.

**Proposed fix.** Send the ping on the stalled connection, and pad it to the segment size while a stall is suspected or a relay is in use.

**Test.** `LargePacketLossTest.ServerRelaysForwardedRequests`, which is expected to fail. It passes if the link drops all packets.
