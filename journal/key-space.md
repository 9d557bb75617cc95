# Key space: interleaved subtrees and inline directories

## Problem

A burst has to be split before its directories exist, and a client has to find a key without a lookup.
The starting design sorted a directory's entries (`P 00 hash`) before its child subtrees
(`P 01 hash`), so every split had to cut two intervals together.

## Options (reasoned, not measured)

1. **Two intervals.** Store scans are trivial: one directory after another. But every split makes two
   rows and two cursors. While they advance separately, `mkdir d` and `create d/f` have different
   owners, which costs a grant per task directory exactly when the exporter is saturated. The balancer
   also has to know which intervals belong together.
2. **Interleaved** (`P hash 00` and `P hash 01`). One range is a hash interval of the entries with
   their subtrees. The balancer only takes quantiles of sampled keys, and there is one cursor. The cost
   is that a directory's own entries are no longer contiguous: readdir needs its own scan, and finding
   the owners of a directory skips over delegated children (`RangeOwnership::find_segment_end`).

Chosen: 2.

## Inline directories

The starting design gave every directory a separate inode. Here a directory is one record until it is
renamed, as a file is until it is linked. A path component is then one lookup and one grant, and `mkdir`
is one write. The price: an old handle or parent pointer of a renamed directory first reads the absent
entry, so grants must also cover absent records. That turned out to simplify things: the transaction
layer knows nothing about directories or symlinks, and ENOENT in the middle of a path needs no special
case.

## Placement collisions

`mkdir` uses the predictable placement only if its slot holds no record and no lock at all. That is
stricter than "no live directory has this placement", but it is O(1): a job that repeats
`mkdir tmp; mv tmp out-N` piles all its inodes into one slot, and an exact test would scan them.
The lock test matters because a decided rename's two redo records can arrive separately, leaving the
slot empty in between.
