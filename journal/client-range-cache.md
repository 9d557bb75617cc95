# The client's range cache

## Problem

In a replay with 20,000 logical clients and about 320 range rows, a profile put half of the client CPU in applying range hints: about 25 µs per
forwarded reply. Each cache was a `RangeMap`, a B-tree of heap strings, and each of a reply's 25 hints searched it several times. A cache is used so rarely that every access misses the CPU caches.

## Options

- One cache per process: rejected, because each logical client must learn by itself, as a separate machine would.
- Boundaries interned per process: not built. The strings would stay in the CPU caches, but need reference counts across threads.
- Two flat arrays per cache, rows and key bytes, with each run of adjacent hints merged in one pass: chosen. An update moves the tail of both arrays, which the limit of 16,384 rows bounds.

## Measurements

`client_core_benchmark --benchmark_filter=hints`, alternating runs. An iteration is one lookup and 25 hints, and includes producing the hints.
Rough: a shared 32-core machine at a load average above 40.

| Cache | CPU per iteration | Peak memory of 20,000 caches |
| --- | --- | --- |
| `RangeMap` | 18.7, 23.1, 24.5 µs | 586 MB |
| `RangeCache` | 4.9, 6.1, 5.1 µs | 369 MB |

The original replay was not repeated. In a lighter one (4 servers, 0.14 forwards per operation), no function of the client took more than 3.3% of its CPU.

## Second design: one catalog per process

With 64 servers at 400,000 operations/s the replayer was saturated for the first 0.3 s, while 20,000 cold caches each merged about 450 rows.
A process now stores each distinct row once, and a cache is one bit per row. A lookup returns the newest row whose bit is set, so each client
still knows only what it was told; a test compares three caches of one catalog with three independent maps. Applying a known row is one hash
lookup in memory that stays in the CPU caches. A full catalog is emptied, which needs no reference counts. The library gives each cache its own catalog.

Measured together with 513 instead of 129 rows for a cold cache, one run each: the replayer's longest lateness went from 73 to 34 ms, and
the worst onset p99.9 from 189 to 83 ms.
