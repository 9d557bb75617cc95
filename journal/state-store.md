# The in-memory state store

All timings come from `state_store_benchmark` on a shared 32-core virtual machine with a load average of 7 to 57. They are rough, and
only figures from the same run are comparable. The memory figure does not depend on load.

## Problem

A shard holds 31 million files in at most 150 bytes each, and should apply a create (three puts) in about 1 µs. Migration scans and
erases key ranges, the balancer counts them, and readdir lists one directory, whose records interleave with its subtrees.

## Structure

| option | result |
| --- | --- |
| `absl::btree_map` of strings | 398 bytes and 7.4 µs per file in an earlier probe. |
| A container per directory, with a hash index and an ordered index | Not built. It should need fewer cache misses per create. But a range scan must merge a stack of containers, counting a range is linear in its directories, and a large directory needs a tree anyway. |
| One B+ tree per table in key order, with packed leaves (chosen) | 111 bytes per file at 31 million files, directory records and times included. |

A leaf stores its common key prefix once. Its allocation grows in 512-byte steps up to 4 KiB, so a half-full leaf wastes little.
Each node stores its record count, which makes counting logarithmic, and its shortest placement, which lets readdir skip subtrees.
Retry records are overwritten with values of varying size and need no order, so they are in a linear hash table.

Exporting and importing a record, with redo and undo on both sides, takes 0.6 to 1.3 µs in all. A 256 KiB checkpoint slice takes 0.3 to 0.5 ms.

## Cache misses

The estimate was 0.6 µs per create. The first version took 3.0 µs on a backup and 4.3 µs on a primary (full store, 20,000 active
directories). The estimate assumed about 120 ns per miss. A pointer-chasing probe over 64 to 512 MB measured 400 to 590 ns per dependent load,
but only 12 to 15 ns with 32 independent chains. The cure is therefore to overlap misses.

- Transparent huge pages (jemalloc's `thp:always`) had no consistent effect: 4.3 against 3.0 µs in consecutive runs, 2.5 against 2.8 µs in concurrent ones. Not enabled.
- `prefetch_records` descends for many keys in lockstep, one miss per step. On a backup: 3.9 to 2.8 µs (one concurrent pair of runs).
  For a primary, compare the rows below.

Three smaller changes followed. Each column adds one. The figures are ns per create, as median (range) of three runs of 5 million creates, with all four
versions running at the same time.

| case | prefetch | + route hints | + search without a tie loop | + two appends per mutation |
| --- | --- | --- | --- | --- |
| initially empty, 100 directories, backup | 1544 (1440-1553) | 1333 (1219-1556) | 1417 (1294-1603) | 1308 (1239-1512) |
| the same, primary | 1694 (1663-1987) | 1717 (1715-2028) | 1984 (1392-1990) | 1997 (1733-2127) |
| the same, primary without prefetch | 3178 (3042-3240) | 3188 (3053-3329) | 2786 (2726-3372) | 3096 (2891-3343) |
| full, 20,000 directories, backup | 2673 (2435-2752) | 2086 (1761-2344) | 1935 (1927-2013) | 2062 (1991-2155) |
| the same, primary | 3165 (2981-3411) | 3042 (2805-3208) | 2972 (2347-3175) | 2553 (2156-3107) |
| the same, primary without prefetch | 4351 (3826-5129) | 4477 (4457-4639) | 4221 (4013-4795) | 4417 (3649-4657) |

Route hints, which save the second descent after a prefetch, help a backup with a full store. The other two changes are within the noise.

## Open

The 1 µs goal was not reached under this load, and an idle machine was not measured. Creates spread uniformly over all 3.1 million
directories are the worst case: 6.3 µs on a backup with prefetch alone. A hashed cache of directory times would remove one of the two tree descents; it was not tried.
