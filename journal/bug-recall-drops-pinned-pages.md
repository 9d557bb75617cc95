# A read into a shared mapping is lost if its pages are dropped meanwhile (open)

**Since 0.4,** a holder [yields](mount-capabilities.md) the written range, and a local lock or `open` drops nothing. The kernel [forces](mount-content-limits.md) what remains. The rest describes release 0.3.

Found by a model that tested the mount. It is fixed for another mount's overwrite of other pages, and open for the triggers under [Remaining](#remaining).

## Symptom

Without passthrough, a program passes a shared mapping of a Canopy file as the buffer of a `read` from Canopy, and calls `msync`. If another mount changed any page of the mapped file during that `read`,
the bytes could be missing: in 21 of 234 reads of 4 MiB, with a write every 10 ms. [Recalls](mount-page-writeback.md) introduced that trigger. Before them, an unlock of the file on the mapping's own mount
already had the same effect (30 of 268 reads).

## Cause

A read with `direct_io` pins its destination before it sends the request, and the reply fills the pinned pages. The mount's invalidation (`invalidate_inode_pages2_range`) removes a page from the file
whatever its reference count. So the bytes reach a page that is never written back. `O_DIRECT` reads of other file systems pin their destination too.

## Fix

A recall names its pages with shared locks in a third region of `import.lock`, and the holder drops only those. It keeps the others under a new token. The same load then lost 0 of 296 reads.

- A recall names its ranges before it lists the tokens, and the holder takes the new token before it lists the ranges. So a recall either is in that list or also waits for the new token.
- A recall that times out removes its ranges. So the holder drops all pages if it lists them over 5 s after the recall. It also does so if it finds none, or if the listing fails.
- Write-backs and the parts of a large `write` collect their ranges until the next recall.

## Cost

While another mount caches pages of the file that can become dirty, each `write` at an offset waits for two of its polls: 5.4 ms per write on a loaded machine.
A recall of the whole file left that mount without a token, so that the later writes took 0.08 ms. Appends still have that effect.

## Remaining

The read is still lost if one of these drops its destination:

- Another mount's change of the same page, or its append, truncation or other growth of the file.
- Another mount's `fsync`, `close` or unlock of a file that it can map with passthrough, because its stores are unknown.
- Another mount's stores to more than 64 separate ranges between two recalls, which are joined with the pages between them. Also a change at 8 TiB or beyond.
- A lock, an unlock or an `open` on the mapping's mount, its pause of over 5 s, or its memory limit for baselines.

Read into ordinary memory, and copy the bytes to the mapping.

| Option | Outcome |
| --- | --- |
| Drop only the last page for a growth | Not built. A `stat` that sees the growth first also drops all pages, because the mount that extended the file may have overwritten it without a recall. |
| Defer a drop while an uncached read is in flight | Not built. The kernel pins the pages before the mount learns of the read, and the source can be another mount or file system, as in the test. |
| Repeat or fail the read | Not built. The request does not name its destination, and no reply makes the kernel repeat it. |
| A token per range of pages | Not built. It would remove the cost, but the kernel searches a file's locks linearly. |

## Tests

`MountPageRecallTest.RecallKeepsReadIntoMapping` and `PageTokensTest.RecallOfRangeDropsOnlyItsPagesUnderNewToken` cover the fix.
`MountPageRecallTest.RecallOfSamePageKeepsReadIntoMapping` and `MountPageRecallTest.GrowthKeepsReadIntoMapping` expect the remaining failure.

**Since 0.4.** `RecallOfRangeDropsOnlyItsPagesUnderNewToken` was removed in a7e993fe, when [write capabilities](mount-capabilities.md) replaced the path of file contents.
