# TLS records: libssl instead of a hand-written layer

## Problem

0.1 used libssl only for the handshake, and protected records itself (297 lines), so that [sender threads](network-threads.md) could
encrypt while the loop decrypted. A review and tests with `openssl s_client` found:

- The traffic secrets were parsed from libssl's key log, and no copy of them was erased.
- A KeyUpdate that requests an answer, a session ticket and a fragmented handshake message closed the connection.
- It sent no alert, not even close_notify, and ignored `max_fragment_length`.
- It had no fuzz target, and the nonce counter moved between threads under a hand-written protocol.

Its own gain had been measured once, at 4.7%. libssl together with sender threads had never been tried.

## Designs

| | records | the loop | a sender thread | commit |
| --- | --- | --- | --- | --- |
| A | hand-written | decrypts | encrypts and sends | 09a7edf |
| B | libssl | decrypts and encrypts | sends | 18ae423 |
| **C** | libssl, a mutex per session | decrypts | encrypts and sends | bf3ef4a |

Kernel TLS could not be measured: the kernel was built without `CONFIG_TLS`. It would need one of these as a fallback in any case.

A cannot be repaired within OpenSSL 3.0, because the key log is the only interface that exports traffic secrets. Keys from the exporter
of RFC 8446, section 7.5, would make the stream unreadable to other TLS programs, and to 0.1, which must be told of the version mismatch.

## Measurements

`scripts/bench.sh` and `network_benchmark 19900 8 1` on a 32-vCPU machine that ran nothing else, alternating. The host was shared: a
star marks a run with at least 18 s of steal time, whose latency says nothing. The machine allowed 20,000 descriptors per process.

| A against B, three runs | A | B |
| --- | --- | --- |
| `task-directories`, onset p99.9, ms | 18.2, 68*, 42* | 21.8, 38*, 32* |
| The same, server CPU µs per operation | 55.9, 52.1, 56.6 | 58.7, 60.0, 60.6 |
| `hard-links`, onset p99.9, ms | 35.1, 111*, 72* | 38.1, 169*, 116* |
| The same, CPU µs | 61.4, 60.1, 63.6 | 66.9, 59.1, 67.4 |
| `full-load` (64 servers), onset p99.9, ms | 63, 187*, 207* | 42, 342*, 206* |
| The same, CPU µs | 36.2, 31.7, 31.4 | 38.0, 32.4, 34.6 |
| `single`, thousand creates/s | 110, 71, 75 | **90, 53, 54** |
| `pipelined`, thousand creates/s | 379, 218, 242 | 358, 237, 215 |
| 19,900 connections, resident bytes each | 3,450 | 19,570 |
| The same, µs per echo on one thread | 15.5, 20.4, 25.2 | 35.0, 32.2, 27.4 |

The guess was that B would cost little, since `send` is half of the work. But the loop is the limit once the sends are gone, so the 2 to
5 µs of `SSL_write` cost a quarter of the rate. Hence C. Its mutex is hardly contended: a client with one outstanding request sends nothing
while its reply is being encrypted.

| A against C, five runs | A | C |
| --- | --- | --- |
| `task-directories`, onset p99.9, ms | 16.3*, 15.2, 84*, 66*, 12.9 | 168*, 14.8, 64*, 17.0, 17.3 |
| The same, CPU µs | 56.8, 55.2, 52.2, 50.2, 53.5 | 55.1, 59.3, 52.4, 56.5, 58.5 |
| `single`, thousand creates/s: median (range) of ten | 97 (63 to 118) | 91 (43 to 107) |
| `pipelined`, thousand creates/s | 342, 395, 286, 378, 416 | 311, 350, 232, 413, 388 |

C was not run with 64 servers or 19,900 connections. Without busy sender threads it executes what B does.

## Decision

C. The hand-written layer does not clearly win on the main job: the onsets overlap, and it saves about 6% of the CPU time, which does not
limit that job. The price of C:

- 6 to 8% of one shard's peak rate, by medians whose ranges overlap.
- 16 KB more per connection: 390 MB instead of 70 MB for 20,000 clients, beside 10 GB for 31 million files per server in three replicas.
- More time per request when every request finds its connection's state outside the CPU's caches: 2 to 20 µs in the echo, where the runs
  vary too much to say more. A server of the main job spends about 90 µs per operation. Look here first if a saturated owner with 20,000
  separate clients turns out to limit the onset.

libssl never updates a key by itself, so `TlsSession` still counts records. It overwrites a secret at a KeyUpdate, but OpenSSL 3.0.19
frees a session without erasing its last secrets, as a test with an instrumented allocator showed. Only a replacement of OpenSSL's allocator for
the whole process would change that, which a client library must not do.

With close_notify, a CloseNotice and the end of the stream arrive in one read, so frames are now delivered before the error that follows them.

## Expiry

A certificate was checked only in the handshake. Each connection now carries the first expiry among both keys and the CA, and each turn
compares the earliest of those with the wall clock before it reads anything. A timer alone would miss a step of the clock and a suspension.
The check is repeated at the Hello: in the test, a handshake still succeeded 4 ms after the expiry, because OpenSSL reads a coarser clock.
