# The write-back of mapped pages in 0.3

[Write capabilities](mount-capabilities.md) have replaced this in 0.4.

## Problem

The kernel knows only that a page is dirty, and writes back all of it. [The first fix](bug-dirty-page-undoes-remote-write.md) kept copies of the pages that
contain the boundary of a lock. Each operation had to maintain them, and models that tested it found six faults. This design replaces it.

## Invariant

**A write-back changes only the bytes that differ from what the kernel was given, and no change is acknowledged while any mount caches an older copy of its pages that can become dirty.**

Each half is needed. A comparison alone loses a store that equals an outdated byte: after a page held `a` and another mount wrote `b`, the write-back carries `a`
whether the program has stored it or not. A recall alone loses the write that it announces, because the recalled page is written back. With both, no lock of the program matters.

| Rule | Where |
| --- | --- |
| While a proxied `O_RDWR` description is open, every cached page has a baseline. Only a read and, before Linux 6.6, a `write` add pages; the first such open drops the earlier ones. | `PageBaselines` |
| Every other change drops its pages before its reply, so none edits a baseline. The kernel's zeros of a hole punch then change nothing, [unless a write overlaps it](bug-hole-punch-hides-later-write.md). | `CachedPages` |
| Two changes cannot be ordered that way: a cached `write` whose page may have been read again, and the zeros after an extending truncation. Until their pages are dropped, neither the old nor the new byte counts as a store. | `UncertainBytes` |
| A read that shows bytes beyond the kernel's size [raises that first](bug-store-beyond-cached-size.md). The size is not raised during a truncation, whose reply would lower it unnoticed. | `CachedPages` |
| A mount takes a token before it reads such a page. On a recall it takes a new token, drops the [recalled ranges](bug-recall-drops-pinned-pages.md), raises the size, and releases the old token. If the whole file is recalled, only a later read takes a new one. | `PageTokens` |
| A `write`, truncation or `fallocate` recalls the other mounts' tokens before its reply. An overwrite and a [truncation](bug-writeback-undoes-truncation.md) also do so first, so that they follow their stores. Stores are followed by a recall at `msync`, `close` or an unlock. | `RemotePages` |
| A write-back changes no byte between its runs of changes, and so needs no lock. It stores them through a mapping of a local object, and otherwise writes each run. | `FileObject`, `store_ranges` |

Tokens and recalls are OFD locks on `import.lock` in the data directory (`PageLockFile`). So the servers take no part, and no format or message changes.

## Options

| Option | Outcome |
| --- | --- |
| Baselines without recalls | Not built. It [mixes the records](bug-lock-drops-mapped-store.md) of programs that overwrite a region in turns, which 0.2 serves correctly. |
| Recalls through the servers | Not built. A commit per token, a new message, and no effect until all servers are upgraded. |
| Tokens on the object | An append locks the whole object, also in 0.2, and would wait for every mapping. |
| A read, merge and write of the whole span under a lock | Built and [removed](bug-merged-writeback-undoes-write.md). It needs few requests, but undoes the writes that take no such lock. |
| A token from each open on | It would make `sendfile` and `copy_file_range` [exact](bug-splice-ends-at-cached-size.md). But each append would wait for every `tail -f`, and 10 s for a paused one. |

## Cost

- Each `write` at an offset and each truncation makes two `F_OFD_GETLK` calls, and an append one. On NFS each is a request.
- While another mount has a token, a change waits for its poll, which comes every 0.25 to 50 ms. On a loaded machine the first `write` took 25 ms, and each of a series of recalls 6 ms instead of 0.05 ms.
  That mount keeps its other pages and a token, so [every write at an offset waits](bug-recall-drops-pinned-pages.md#cost). Before Linux 6.6, a `read` or a large `write` through `O_RDWR` takes a token too.
- A paused or unreachable mount with a token delays another mount's first change of that file by 10 s.
- On NFS, a write-back takes [one request per run of changes](bug-merged-writeback-undoes-write.md): up to 512 per page for an array of small 64-bit numbers.
- Baselines take as much memory as the pages, except those of zeros. At an eighth of the memory, the mount drops all of both, and from a quarter on it delays page faults.

## Limits

Without a recall, the first half still holds: a write-back keeps the other's bytes. But the mapping is outdated, and a store of the byte that it shows is not written.

- A mount of 0.2 recalls nothing, and neither does an `msync` with passthrough, which never reaches the mount, or a mount that is killed just after its change.
- A recall ends after 10 s [without progress](bug-slow-writeback-undoes-write.md). The late mount drops its pages when it resumes.
- A truncation, and a `write` before Linux 6.6, can block their own mount's invalidation. Two such calls could wait for each other, so after 50 ms one that waits for another [releases its mount's tokens](bug-truncation-hides-remote-write.md).

## Tests

`MountPageWritebackTest` has two random models: four writers of disjoint bytes in shared pages, and two mounts that overwrite the same bytes in turns. `CANOPY_PAGE_MODEL_SEEDS` makes them longer.
