# Network threads, TLS records and io_uring

Figures are from a 32-vCPU virtual machine that ran nothing else, on a shared host. The same binary varies by a factor of 1.5
within a minute, so only alternating runs are comparable. Shares of a profile are much steadier than rates.

## Problem

With one request per message, a shard made 30,000 to 40,000 creates/s. Its thread was saturated while each client process was
under 20% busy, so the benchmark's client was not the limit.

| part of the shard's thread | share |
| --- | --- |
| `send`, which on loopback includes the receiver's TCP path | 49%, of which waking the receiver 18% |
| libssl and libcrypto | about 19% |
| executing requests | 13% |
| `recv` and epoll | 7% |

The roofline of one thread is a plain TCP echo server: 42,000 to 70,000 requests/s.

## One thread against sender threads

`scripts/bench.sh single` for one second, three alternating rounds. CPU is summed over the three servers.

| design | thousand creates/s | CPU µs per create |
| --- | --- | --- |
| TCP echo, for reference | 42, 59, 70 | |
| One thread (`sender_threads = 0`) | 51, 59, 40 | 32, 27, 40 |
| One thread with io_uring | 38, 63, 42 | 41, 27, 38 |
| One sender thread | 76, 36, 61 | 47, 72, 60 |
| **Three sender threads** | **106, 120, 116** | 37, 35, 37 |

Pipelined creates: 291, 267, 233 thousand per second with one thread, and 310, 407, 352 with three senders.

One sender only moves the bottleneck, because a send costs as much as the rest of the request. Receiving stays on the loop, which
must choose the order of its reads; with decryption it is 5% of the thread when requests are pipelined.

A handover costs a wake-up and moves buffers between cores, which is waste when the loop has time. So a turn uses the threads only
if its sends are estimated to take at least 60 µs, and longer than the loop was idle before the turn. The loop wakes one thread, and
that one wakes the next. With 64 servers at 450,000 operations/s on the 32 cores, the senders had 34 samples against 10,798 of the
loops. They are not even started in a server that never needs them. `sender_threads = 0` remains for a single core.

So the threads have no clear cost when servers share cores. Server CPU µs per operation, three alternating runs:

| servers on 32 cores | without the threads | with them |
| --- | --- | --- |
| 16, at 100,000 operations/s | 80.9, 59.1, 70.2 | 69.4, 67.0, 70.9 |
| 64, at 450,000 operations/s | 34.9, 34.4, 34.3 | 35.1, 34.8, 34.4 |

## Receiver threads

With the sends gone, `recv` and decryption were nearly half of a saturated loop. In 0.4, a turn with at least 24 readable clients hands them to threads, and executes each one's requests as soon as they are decrypted.
The loop still chooses the order, and receives by itself rather than wait for a thread to start. It would wait for one that has lost its core, so this needs [idle cores](idle-latency.md). A batch ends after 32 KiB.

Thousand creates/s on one shard, one per message, in three alternating runs:

| design | 256 connections | 1,024 connections |
| --- | --- | --- |
| No receivers | 87, 93, 105 | 102, 103, 114 |
| **Two receivers** | 98, 102, 103 | 148, 139, 148 |
| Three receivers, five senders, and no check for idle cores | | 182, 151, 180 |
| Two receivers, five senders, no check, and threads from eight connections | 119, 103, 118 | |
| No receivers, and no pacing of syncs and turns | 99, 103, 102 | |
| No receivers, and the primary and one backup always poll | 97, 99, 109 | |

Receivers cost no CPU time per create, and the polling a third more. The third row is not the default because its effect on a host with few cores was not measured; `sender_threads = 5` gives those threads.
Wrong guess: that 256 closed-loop clients are limited by the commit's latency. The loop is 97% busy with them in every row, so removing delays gains nothing. Their turns are smaller, and the loop's work per turn was not profiled.

### More threads do not help

Wrong guess: that the thread counts were the limit. The receivers were mostly off, because the benchmark's own threads took over half of the cores. They now run while a tenth is unused. Each figure is one run:

| design | 256 connections | 1,024 connections |
| --- | --- | --- |
| Receivers only with half of the cores idle | 96 | 159 |
| **With a tenth** | 110 | 164 |
| And six senders, four receivers (1a47bf02, reverted) | 106, 115 | 144, 174 |
| Six senders and three receivers that poll for 200 µs, from four connections | 111, for half more CPU time | 179 |
| And no pacing, and Appends through the senders too | 119 | |

The loop is saturated in each. Its time fits 4 µs per create plus 200 µs per pair of turns, and 256 connections supply about 40 creates to each pair. Execution takes 38% of it and system calls 28%,
mostly the two Appends, the wakeups and epoll. 220,000 would take about 400 creates per turn, or a create that is not executed on the loop.

## TLS records

This layer was later [replaced by libssl](tls-records.md).

An `SSL` object cannot read on one thread and write on another, and this kernel has no TLS module. So libssl now performs only the
handshake, and `TlsRecordReader` and `TlsRecordWriter` continue with its traffic secrets and libcrypto's AES-GCM. The bytes on the wire
are unchanged, which the tests check against libssl in both directions.

By itself, one run each: 16 servers at 100,000 operations/s went from 88.7 to 84.5 µs per operation, and the loops' samples from 10,071
to 8,619. One request per message went from 29,900 to 30,800 creates/s, which is noise. The guess had been 15%: what remains is not
cipher time but cache misses on libcrypto's code and contexts.

Nettle's AES-GCM has no parameter lookups or indirection. It took 84.8 and 81.7 µs where libcrypto took 86.8 and 88.8 µs. It was not
kept: 5% does not justify a second cryptographic library, and it was slower on full records (1.8 against 2.2 GB/s, on a busy machine).

## epoll against io_uring

Commit 8b03d09 submits all sends of a turn with one `io_uring_enter`; the next commit reverts it. Besides the rows above,
16 servers at 100,000 operations/s:

| design | server CPU µs per operation | client | median ms |
| --- | --- | --- | --- |
| `send` per connection | 77.6, 73.2, 73.7 | 24.4, 23.6, 23.6 | 2.02, 1.65, 1.77 |
| io_uring | 75.0, 77.2, 70.8 | 23.9, 24.2, 23.3 | 1.78, 1.76, 1.69 |

There is no difference. Entering the kernel takes 0.2 µs of a 10 µs send; the TCP path and the wake-up are the same. Container
runtimes also refuse io_uring by default, so it would have needed a fallback.

Not built: receives and log writes through io_uring. Also rejected by the profile: another congestion control than BBR (0.7% of the
samples) and suppressing pure acknowledgements (0.4%).
