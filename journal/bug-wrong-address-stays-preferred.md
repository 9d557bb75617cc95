# An address that accepted connections but was not the peer stayed preferred

Found by a model that tested [the fix of stalled connection attempts](bug-connection-attempt-stalls.md), which had caused it. No release had it.

**Symptom.** If the controllers' names had a second address that accepted connections, no server reached a controller after their rolling restart.

**Cause.** The address that had last accepted a TCP connection was tried first, even if the handshake or the Hello then failed.

**Fix.** The preference is removed. Each attempt tries the addresses in the resolver's order.

**Cost.** A silent first address delays each new connection by 1 s.

**Tests.** `HandshakeWorkerTest.ReturnsToFirstAddressAfterItsOutage`.
