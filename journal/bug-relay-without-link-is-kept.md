# A client keeps a relay that does not reach the destination

Suspected by a model that tested the core, and reproduced in the simulator.

**Symptom.** Two links to one server are broken: a client's, and that of the server that the client chooses as its relay. Calls wait for seconds. With two one-way faults, one did not finish in the simulator.

**Cause.** `RelayingNetwork::choose_relay` replaces a relay only if the client's own link to it fails, and `MessageRouter::relay_message` uses only the direct link.

**Fix.** The relay sends a client's message over its own route to the destination, which may be a second relay. A rotation of the client's relay at each timeout
would also work, but needs a second per attempt, and cannot tell a slow destination from a broken link.

**Tests.** `BrokenLinkTest.RelayOfAClientUsesItsOwnRelay`.
