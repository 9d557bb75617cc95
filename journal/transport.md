# The transport: epoll for data, a worker thread for handshakes

All timings are from a 32-vCPU virtual machine that was compiling at the same time (load average 7 to 47). They are
rough guidance: the reference below varied from 30,000 to 75,000 requests/s between runs.

## Problem

With one request per message, a plain TCP echo thread already spends 13 µs or more per request in the kernel. The goals
were 70% of that echo rate with TLS, and a negligible share of the 2.5 µs that 400,000 pipelined requests/s allow.
Every migration also makes clients connect to the importer just when it becomes busy.

## Data path

Edge-triggered epoll, with one ready queue per traffic class. Asio was not tried here, because its reactor decides the
order of handlers, and a turn must read servers before clients and stop at a time budget. OpenSSL runs over a custom
BIO, so a turn's messages to one peer share TLS records and one `send`. `epoll_pwait2` takes the deadline, so no timer
is armed. Buffers are freed when drained, which leaves pooling to the allocator's thread cache; an idle connection
costs 17 to 19 KiB resident, measured right after 2,000 handshakes.

`network_benchmark CONNECTIONS 4 DEPTH` echoes 128-byte messages. It was alternated with an echo server without TLS.
Each pair is thousands of requests/s, ours / plain.

| connections, depth | load average | runs | median ratio |
| --- | --- | --- | --- |
| 256, 1 | 7 | 41/33, 34/35, 42/40 | 105% |
| 256, 1 | 35 to 47 | 55/75, 35/62, 25/41, 41/41, 32/60 | 60% |
| 2,000, 1 | 7 | 30/52 | 58% |
| 2,000, 1 | 35 to 47 | 21/38, 21/33, 22/39, 22/32, 37/30 | 64% |
| 8, 256 | 7 to 47 | 2,790, 3,698, 2,882 (0.27 to 0.36 µs per request) | |

The pipelined goal is met. The 70% goal is not shown: the result depends on the machine's load. A profile with 1,000
connections has 67% of the samples in the kernel, 14% in libcrypto, 10% in libssl and 5% in the transport itself.
Trivial OpenSSL accessors rank high, which suggests cache misses on per-connection state, not cipher time. Protecting
records outside libssl, with exported traffic keys, could save its 10% and part of libcrypto's share. That was not built:
it means maintaining a TLS record layer. It was built later, for [network threads](network-threads.md), and then
[removed](tls-records.md).

Reads from clients stop after 500 µs, but the sends that they cause are not counted. An echo turn with one request per
message therefore takes 2 to 3 ms; a pipelined one takes 0.3 to 0.45 ms.

## Handshakes

`openssl speed` suggested about 0.2 ms per mutual handshake (P-256 verifies twice as fast as Ed25519, 16,100 against
8,200 per second, which decided the key type). The measured rate is 350 to 850 handshakes/s, six times slower or more.
Even one per turn would halve a server's capacity while 1,000 clients connect, so handshakes run on a worker thread
(with Asio, for its resolver and timers). The loop pays 70 to 110 µs per connection.

A server announces itself in the TLS server name, and the worker runs such handshakes first. During a storm of 2,000
clients, a server connected in 8.7, 7.1 and 7.3 ms, and a client that started at the same instant in 1,802, 1,290 and
91 ms. A first measurement showed 0.8 to 1.8 s for the server too; it ran inside the storm's own process.

## One connection per pair and class

One connection per direction makes ordering trivial, but doubles descriptors and handshakes, and TCP cannot
piggyback acknowledgements on replies. Sharing needs two rules: when both sides have sent a Hello the lower node's
connection wins, and a Hello that is older than the established one is ignored. Without the second rule the loser's
late Hello would replace the winner, and backups treat a reset as a failure of the primary. Only the shared design was built.

## Recovery

- The whole network of a three-server cluster was down for 1, 2, 4, 8 and 15 s. The first write completed 0.7, 1.6, 1.4,
  0.4 and 1.0 s after it returned. TCP's retransmission backoff bounds this, up to the 5 s `TCP_USER_TIMEOUT`.
- At first a new address affected only later attempts. A cluster that was restarted on new ports then took 11.5 s,
  because an unresponsive process held an old port. `set_address` now abandons the old address: 1.1 s.
- With `RLIMIT_NOFILE` at 256, a server admitted 182 of 1,000 clients, told 818 why not, and the cluster stayed healthy.

## Allocator

Pipelined creates on one shard, alternated, in thousands per second: jemalloc 77, 66, 74; mimalloc 66, 66, 84.
Resident memory was 57 to 63 MB with either. That is no measurable difference, so jemalloc, the first one linked, stays.
