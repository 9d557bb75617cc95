# `ftruncate` zeroed another mount's locked append

Found by a model that tested [another fix](bug-truncation-discards-page-baseline.md). Release 0.2 has it too.

**Symptom.** Without passthrough, a mount locks a header, and another mount appends within that page. The first stores to its header, and calls `ftruncate` with the true size or a larger one.
The appended bytes become zeros. An `fstat` before the truncation avoids it. Seen on Linux 6.12.124 and 7.3; one run on 6.1 was right.

**Cause, inferred.** The page fault reads bytes beyond the kernel's size, and the mount's copy of the page records them. The kernel zeroes the page from its old size, and the mount its copy only from the new size.
The zeros count as an unlocked change, so the whole page is written.

**Fixes that were considered, and not implemented.**
- Zeroing the copy from the cached size is right only if the kernel zeroes that range, which Linux 6.1 apparently does not, and only if the mount knows the kernel's size, which it does not after an unconfirmed reply. A wrong copy causes the same kind of loss.
- A read could return zeros beyond the cached size, but a mapping would then show them in place of the file's bytes.
- The mount cannot drop the page during the truncation, because the kernel suspends write-backs meanwhile.

**Fix.** [The redesign of the write-back](mount-page-writeback.md) does not count the zeros after an extending truncation as a store.

**Test.** `MountCachedSizeTest.ExtendingTruncationKeepsRemoteLockedAppend`.
