# When a client connects, and what a handshake costs

## Problem

Every benchmark opened all connections before time 0. A client of 0.1 connects to an owner only after 16 requests that another server had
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
too, and saved the server nothing (resumption without a new ticket was not measured). It would also need a ticket key that survives a restart, and the expiry of the chain inside the ticket.
So resumption was not built, and every connection still checks revocation and expiry in the same way. A handshake is no cheaper than in 0.1.

## Handshakes on several threads

The worker's thread still accepts and does all I/O. The computation of a client's handshake goes to a pool of half the cores, at most four;
handshakes that have begun go first. Those between servers stay on the worker's thread, which is now nearly idle.
`network_benchmark 19900 16 1`, a new listener that all clients connect to, on an otherwise idle machine, alternating:

| | handshakes/s | time for 19,900 | server CPU µs each | of which on the loop |
| --- | --- | --- | --- | --- |
| One thread | 1,231, 1,252, 1,200 | 16 s | 888, 880, 918 | 65, 70, 74 |
| **Four threads** | 3,719, 3,699, 3,758 | 5.4 s | 1,147, 1,171, 1,120 | 66, 67, 62 |

The guess was no extra CPU time; it is 28% more. At this rate the loop already spends a quarter of its time on adding connections, hence the limit of four.
[A real server](#a-real-servers-restart) was restarted with 14,000.

## Connecting in the background

From 2 s after its first cluster map, a client opens each missing connection to a primary at a random time within 16 s. A server thus gets
1,250 handshakes/s from 20,000 clients, whatever the size of the cluster: a third of the rate above. A restart is the same case, so it takes 16 s, during
which requests are forwarded. A fixed rate per client was rejected on paper: four per second would send 27,000 per second to each of three servers. The
interval doubles after each failure, up to 256 s.

16 servers and 900 client processes on one otherwise idle machine, started together with `--cold-connections`; 64 projects placed on the shards in turn,
0.31 requests/s per pair, and a small burst after 19 s. Three alternating runs:

| | after 16 forwards | in the background |
| --- | --- | --- |
| Connections at the end | 2,268, 2,258, 2,300 | 14,400 in each |
| Forwards per operation in the burst | 0.80, 0.79, 0.79 | 0 |
| Its median write, ms | 2.43, 2.50, 2.38 | 1.94, 2.04, 1.94 |
| Its onset p99.9, ms | 7.5, 4.8, 4.6 | 3.8, 4.0, 3.8 |
| Its server CPU µs per operation | 429, 440, 417 | 324, 335, 316 |
| The same over the whole run, with the handshakes | 539, 541, 512 | 669, 676, 680 |
| Longest write of the run, ms | 149, 139, 128 | 120, 175, 124 |

Simulated, with 16 servers, 20,000 hosts and 100,000 operations/s, in the second before a burst at 19 s; one seed. The simulator charges no CPU time for a
handshake, and its costs have changed since the first table.

| | forwards per operation | packets | median write ms | write p99.9 ms |
| --- | --- | --- | --- | --- |
| After 16 forwards | 0.92 | 7.1 | 11.1 | 76 |
| In the background | 0 | 4.1 | 6.8 | 28 |

The default of `bench replay`, with all connections open, is thus the state of a client that is 18 s old.

## Large clusters

With 100,000 clients and 1,000 servers, all pairs would take 2 GB per server. So above 128 shards a client connects only after 16 forwards, and beyond
256 connections it closes those that were idle for one to two minutes. By calculation that leaves about 26,000 per server, and three quarters of the requests of an
evenly spread client are forwarded. Only unit tests cover this. A forwarded request whose reply meets such a close is repeated after its timeout.

Not built: a server that tells clients how fast to connect, which 100,000 clients of a small cluster would need (6,250 handshakes/s each), and
connections that the short-lived processes of a host share.

## A real server's restart

Three servers and 14,000 clients of the library in 28 processes, on one otherwise idle machine; its 20,000 descriptors per process admit no more than 15,000. Each client stats a path of shard 0 every 3.2 s.
Server 0 is killed, and started a second later. Three runs at ee64b67:

| | runs |
| --- | --- |
| From the start of the client processes until all are connected to server 0, s | 25, 22, 22 |
| From its restart until all are connected again, s | 17, 18, 18 |
| Its turns over 3 ms meanwhile | One each, of 3.6, 3.1 and 3.1 ms |
| Its resident memory, MiB | 354 |
| Longest call in the two seconds after the kill, ms | **524, 433, 426** |
| Longest call after that, ms | 234, 230, 229 |

No call failed. The reconnection follows the clients' 16 s, not the server's capacity. With 300 clients the two longest calls took 62 and 17 ms. Neither was traced. The first
may be the failure timeout, if the kernel closes the dead process's client sockets before those of its peers. Both include a new cluster map for 14,000 subscribers of three servers.

## Thresholds of connections in 0.4

A process that lives for under 2 s connects only to the servers that it needs. After that it connects to every primary in the background, at
random times within 16 s, and likewise to a server that has restarted. In a cluster of over 128 shards it connects only to an owner for which 16
requests were forwarded. Beyond a quarter of its descriptor limit, and at least 256 connections, it closes those that were idle for one to two minutes. A connection takes about 20 KB of
a server's memory, and [one of its descriptors](../docs/security.md#limits).

A host name's addresses are tried for 1 s each. If a resolution takes over 100 ms or fails temporarily, the previous addresses apply. A controller repeats a request at the next endpoint of etcd after 100 ms.
