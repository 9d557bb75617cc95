# A connection attempt stalled on a dead peer, a silent address or DNS

Found by a model that read the code against [its dependencies](dependency-assumptions.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A peer that lost power during a handshake was not tried again for 10 s. | The attempt only waited for input, so TCP had nothing to retransmit. | Keepalive probes each second until the link is established. A restarted host resets the connection, and a dead one is given up after 5 s. |
| A host name whose first address drops packets was never reached. | One timeout of 1 s covered all addresses. | Each address has that timeout. |
| While DNS was down, no link to a host name was reopened, and one slow name delayed all others. | Each attempt queued a lookup on one thread, and had no timeout. | `NameResolver` runs one lookup per name. After 100 ms or a temporary failure, the name's previous addresses apply. |

A name that the process has never resolved still waits for the system's resolver. Controllers resolve etcd's names through their HTTP library, without this fallback.

**Tests.** `HandshakeWorkerTest`.
