# The codec against Protocol Buffers and FlatBuffers

## Problem

The codec is hand-written, and no library had been measured against it. Messages had to [become extensible](extensible-formats.md), which
both libraries offer.

## Method

The program is `tests/benchmarks/codec_comparison` in commit 79b60d0. It encodes and decodes messages with the fields and typical values of
the main job (a path of five names; log entries and handoff records are filler of realistic size), with Debian 12's libraries. Each codec
reuses its buffers and objects, starts from and ends in Canopy's structs, and must reproduce the message. The libraries' schemas flatten
nested value types and use fixed-size times. FlatBuffers verifies its input.

Each cell is bytes; then instructions to encode + decode, by callgrind; then nanoseconds, the median of four runs on an idle AMD EPYC.

| Message | 0.1 | Extensible | Protocol Buffers | FlatBuffers |
| --- | --- | --- | --- | --- |
| Create request | 127; 422 + 822; 58 + 120 | 131; 534 + 701; 48 + 46 | 122; 839 + 1,712; 89 + 184 | 248; 1,598 + 774; 134 + 53 |
| Create reply | 135; 548 + 950; 41 + 152 | 138; 571 + 813; 47 + 51 | 138; 829 + 1,778; 72 + 185 | 256; 1,801 + 709; 148 + 54 |
| Stat request | 126; 406 + 778; 29 + 61 | 130; 509 + 682; 41 + 44 | 117; 807 + 1,662; 86 + 174 | 240; 1,505 + 764; 123 + 52 |
| Stat reply | 137; 572 + 992; 43 + 159 | 140; 595 + 861; 50 + 55 | 140; 851 + 1,694; 74 + 178 | 256; 1,775 + 700; 138 + 56 |
| Append, 1 create | 207; 356 + 537; 29 + 62 | 209; 449 + 532; 53 + 37 | 214; 727 + 1,059; 67 + 99 | 304; 1,359 + 482; 107 + 27 |
| Append, 200 creates | 34,038; 34k + 537; 780 + 62 | 34,041; 38k + 592; 1,090 + 41 | 34,046; 69k + 35k; 1,500 + 840 | 34,136; 35k + 482; 855 + 27 |
| Handoff, 1,000 records | 58,459; 57k + 26k; 1,990 + 2,270 | 58,462; 63k + 25k; 2,730 + 2,260 | 58,866; 137k + 123k; 6,480 + 7,780 | 61,368; 107k + 37k; 6,270 + 3,700 |

Without the conversion, as if the generated types replaced Canopy's, a create request takes 597 + 1,519 instructions with Protocol Buffers,
and 375 to verify with FlatBuffers.

## Choice

The codec stays. For requests and replies Protocol Buffers takes 2.4 to 3.1 times as long at the same size. FlatBuffers takes about
twice as long and twice the bytes; it wins only for large log entries. Either would cost 0.2 to 0.35 µs per request and reply, so the choice
is not decisive beside 7 µs of server CPU per create.

## Steps

| Create request | Instructions to decode |
| --- | --- |
| 0.1 | 822 |
| With sizes and a check for the end before each field | 1,101 |
| The position in a register instead of in the `Decoder` | 811 |
| Separate paths for varints of two and nine bytes | 701 |

The first version was a third slower, although a size had looked free. Encoding stays slower than in 0.1: a struct of 128 bytes or more
is moved to make room for its size, which costs 0.3 µs for a log entry of 200 creates. That was left alone.

## In a cluster

`scripts/bench.sh`, alternating 0.1 with a build that had the codec changes and the check of channel batches, but none of the later
changes to transport or shards. Thousands of operations per second, median and range. All differences are inside the ranges.

| Benchmark | Runs | 0.1 | Extensible |
| --- | --- | --- | --- |
| `pipelined` | 8 | 366 (312 to 421) | 378 (332 to 413) |
| `single` | 4 | 98 (94 to 110) | 101 (92 to 116) |
| `rename-file` | 4 | 270 (251 to 316) | 273 (256 to 279) |
