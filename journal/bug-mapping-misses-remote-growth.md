# A mapping raises SIGBUS for pages that another mount has appended (open)

**Since 0.4,** an [announcement](mount-capabilities.md) raises the size for an `O_RDWR` descriptor. Read-only mappings remain.

Found by a model that tested the mount. Release 0.2 has it too.

**Symptom.** Without passthrough, a program maps more than the file's size, and another mount appends and syncs further pages. A load from those raises SIGBUS until an `fstat`, `open` or lock.

**Cause.** `filemap_fault` compares the page with the kernel's cached size, and sends no request. Only a [recall](mount-page-writeback.md) raises that size, and a mount has no token before its first page fault or after a recall of the whole file.

**Why it is open.** The kernel does not tell the mount of an `mmap`, so each `O_RDWR` descriptor would need a token from its open on. Then every append would wait for each mount with such a descriptor, and 10 s for a paused one. That was not built.

**Tests.** `MountPageRecallTest.MappingShowsPageThatAnotherMountAppends`. `ReadOnlyMappingShowsPageThatAnotherMountAppends` is expected to fail.

**A second trigger** is a fault on the last page while the kernel applies another mount's truncation, if the file has grown again when the fill gets its capability. The kernel needs that page's lock to zero its end,
the fill holds the lock, and its bytes would be zeroed afterwards. So the mount refuses the fill, and the faulting thread can take the lock again before the truncating one for all of its attempts. At a load of 70 on 32 cores that ended 2 of 24 runs of
`MountPageModelTest.RandomConcurrentChangesOfDisjointBytesAreKept`, which now repeats such an access. Completing the fill and repairing the page would turn the signal into a lost store, and lowering the size
only under the exclusive capability would add the announcement's timeout to every truncation. Neither was built.

Judged from the source, lowering under the capability has a second cost. If the truncation does not wait for that handover, `sendfile` can return zeros beyond the new end meanwhile, and a seek waits for a paused holder.
Lowering to the page boundary and raising again needs no page lock, but puts the last page beyond the size for a moment, which raises SIGBUS by itself.
`CachedSizeTest.FillOfTheLastPageSucceedsDuringRemoteTruncationAndGrowth` shows the refusal, and is expected to fail.

That repetition at first accepted any SIGBUS on the last page. The mount now logs each fill that it refuses, and the test accepts the signal only on the mount that does not truncate, and only as often as that mount has logged a refusal for the file.
With six tests on four busy cores, 137 of 180 files had no refusal, 38 had one to three without a signal, and five had 1, 1, 2, 3 and 7 signals, with at least three refusals for each. The former limit of ten signals per file could thus fail at random, and is now 100.
