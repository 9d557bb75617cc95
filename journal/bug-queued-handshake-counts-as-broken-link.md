# `canopy status` reported broken links in an idle cluster of 200 servers

Found by a model that ran that cluster on one machine.

**Cause.** `TlsNetwork::is_stalled` was true for every unfinished connection. The command computes 200 handshakes on one thread, so the last ones waited long enough for a relay.

**Fix.** An attempt is stalled only while it waits for its peer, and the socket has no unread answer (`PeerWait`). The client keeps checking until it is connected.
TCP's acknowledgements alone would miss a path that loses only the large packets of the handshake.

**Tests.** `PeerWaitTest`, `HandshakeWorkerTest.WaitIsNotOverdueWhileOnlyThisProcessDelaysTheAttempt`, `RelayingNetworkTest.KeepsCheckingAnAttemptThatWaitsForItsOwnProcess`.
