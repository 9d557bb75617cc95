# A client keeps a relay that does not reach the destination (open)

Suspected by a model that tested the core, and reproduced in the simulator.

**Symptom.** Two links to one server are broken: a client's, and that of the server that the client chooses as its relay. Calls wait for seconds. With two one-way faults, one did not finish in the simulator.

**Cause.** `RelayingNetwork::choose_relay` replaces a relay only if the client's own link to it fails, and `MessageRouter::relay_message` uses only the direct link.

**Fix.** None was built. The relay could pass the message to its own relay, with a bound on the hops, or the client could try the next relay after a timeout.

**Tests.** `BrokenLinkTest.ClientReplacesARelayThatDoesNotReachTheDestination` expects the failure.
