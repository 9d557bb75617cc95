# The handoff pipeline: what a move costs

Figures are from `bench move` on 8 servers, under 50,000 creates/s, on a 32-vCPU virtual machine with one
disk. At the start, 10,000 files took 90 ms with a longest write of 38 ms (targets: 50 and 30 ms), and a
million moved at 482,000 records/s with 32 ms (targets: 500,000 files/s and 30 ms).

## Where the time went

The earlier explanation, "the window divided by two commits", was a small part. A timeline of every
trace point and turn on the exporter and the importer showed, for one move of 115 ms:

| Cost | Evidence |
| --- | --- |
| Five serial administration round trips before the export | 14 ms; each waits for a commit, like any read |
| Retry records | 8,500 of them, mostly of the lanes that created the files. A turn with 740 of them took 2.4 ms; the first, which also indexes the table, 7 ms |
| Stop and wait | Two turns filled the window, and the acknowledgement came 16 ms after the first |
| Requests that chase the cursor | A directory's entry precedes its subtree. Once it had left, the exporter needed a grant of it, which queued behind the handoffs. 15 ms later the waiting requests found their own keys gone and queued again |
| The benchmark | The creates of the first 100 ms made the 10,000 files 15,000 |

## Changes

1. **Retry records.** The index by anchor compares eight cached bytes and allocates from an arena. Export and
   import prefetch 64 records at a time.
2. **Whole leaves.** `StateStore::apply_batch` builds a leaf at once from ascending puts, on the importer and its
   backups. The undo of an import is one range erase, and that of an export is the handoff's own bytes.
3. **The exporter keeps grants** of the cursor's ancestors: it adds itself to their sharer sets in the handoff.
4. **Two handoffs per turn** instead of four, and a window of 512 KiB instead of 256 KiB, so that the stages overlap.
5. **The shard confirms the ownership of a scanned page.** The search for renamed directories compared owners before
   and after each round, and dropped the pages that the cursor had passed. Three round trips now precede the export.

| State | 15,000 files: ms, longest write | 10,000 files | 1,000,000 files: thousand records/s, longest write |
| --- | --- | --- | --- |
| Before, on that day | 117, 66; 127, 52; 115, 53 | | 441, 44 |
| Changes 1 to 4, not measured separately | 57, 30 | 67, 38 | 576, 55 |
| And change 5 | 54, 32 | 42, 25 | 658, 181 |
| c3c606b, which also has a cheaper transport and forwards requests without a commit | | 36, 24; 36, 18; 44, 19 | 928, 46; 947, 40; 977, 28; 937, 37; 945, 36 |

The last row is 822,000 to 867,000 files/s. The runs of different rows did not alternate.

## Roofline

A small move needs three round trips of 2.7 ms, 11,000 records at about 1 µs, two commits of about 4 ms at this
entry size, and one poll: about 30 ms.

A large move is bound by the exporter's event loop, which was never idle. It has about 1 µs per record, and
that includes the creates and their forwarding. In a profile before the transport changes, `memmove` took 13%,
the kernel 15%, encryption 8% and the allocator 8%: by count in the code, a record's 66 bytes are copied about 20
times and sent three times. The same bytes are logged on six servers, and a new cluster first fills its log
segments with zeros, so the shared disk writes an estimated 750 MB/s.

## The longest write of a large move

It stayed near 13 ms for most of a move and rose at the end, with no turn or sync above 7 ms on the exporter. By
then the importer serves nearly all creates, so it is probably the slower side, and the window stands in its queue.

| Window, handoffs per turn (one run each) | Files/s | Longest write, ms |
| --- | --- | --- |
| 512 KiB, 2 | 1,030,000 | 31 |
| 256 KiB, 2 | 715,000 | 20 |
| 256 KiB, 1 | 683,000 | 29 |

An export therefore starts with 512 KiB, and halves that after 50,000 records. Three later runs of
`scripts/bench.sh move-large move-small` with this rule:

| Benchmark | Result | Longest write, ms |
| --- | --- | --- |
| `move-large` | 525,000, 543,000, 586,000 files/s | 33, 32, 21 |
| `move-small`, which the rule does not affect | 47, 48, 46 ms | 19, 19, 21 |

So the large move still misses 30 ms in two runs of three, and a smaller window would miss the rate. What remains is
that forwarded requests share a connection with the handoffs. A separate connection was not built.

## Exports by heat

A split to 12 importers gave each 17 KiB of the window. Exports of up to 512 records finished in 8 ms, and any that
needed a second handoff in 29 to 62 ms, while the exporter's queue grew. They now run before all others, smallest
first, with 16 times the window and 8,192 records per turn, and are announced in the turn of their last handoff.

Wrong guess: that this priority suits every size. For a directory of 5 million files under 50,000 creates/s it gave
a median write of 75 ms and a longest of 484 ms. With 1,024 records per turn while more than 49,000 remain: 5.4 and
49 ms (one run each). 2,048 per turn is already too much: an operator's move then had a longest write of 961 ms
(one run, under the profiler).

## Unavailable importers

Only the 32 newest exports ran, so 32 to a dead importer stopped all older ones. The limit is now 32 importers.

## Not built

The importer's first request waits one round trip, 8 ms in the timeline, for grants of its ancestors. Sending them
unasked is unsafe: a grant carries the sharer's ticket, and a release in flight would cover one that the exporter
had made up.
