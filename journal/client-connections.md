# When a client connects, and what a handshake costs

## Problem

Every benchmark opened all connections before time 0. A real client connects to an owner only after 16 requests that another server had
to forward, and in the main job a pair of a client and a server carries 0.31 requests/s. `--cold-connections`, in `canopy bench replay` and
in the simulated replay, shows the difference. Simulated, `task-directories` with 16 servers and 5,000 hosts, bursts 8 and 10 s after the start:

| connections | forwards per operation | packets | median ms | write p99.9 before the bursts | onset p99.9 |
| --- | --- | --- | --- | --- | --- |
| opened beforehand | 0.007 | 4.3 | 7.1 | 20.7 | 51 |
| after 16 forwards | 0.78 | 6.7 | 10.0 | 32.4 | 61 |

A restarted server has the same problem from the other side. `network_benchmark 19900 8 1` accepted 890 to 1,260 connections/s in six runs on
an otherwise idle machine, all on one thread: 16 to 22 s for 20,000 clients.

## What a handshake costs

Thread CPU time of libssl 3.0.19 alone, in memory, on a busy machine; one run of 300 handshakes each:

| | client µs | server µs |
| --- | --- | --- |
| Full handshake | 875 | 861 |
| Resumed with a ticket, and a new ticket issued | 281 | 914 |
| Four threads with one context | 839 | 934 |
| Four threads, each with its own library context | 826 | 798 |

The arithmetic is only about 340 µs by `openssl speed` (X25519 twice, one signature, two verifications). 37% of the profile is the parsing of
the peer's certificate, for which OpenSSL 3.0 builds a chain of decoders each time. A ticket contains that certificate, so resumption parses it
too and saves the server nothing. It would also need a ticket key that survives a restart, and the expiry of the chain inside the ticket.
