# During an upgrade, an unconfined link made a confined key's handle stale

Found by a model that checked the fix of [an open file's byte limit](bug-open-file-escapes-byte-quota.md). No release had it.

**Symptom.** A confined key renamed a file, and an administrator linked it outside that key's tree. Once a server of 0.2 was the primary, the key's handle yielded ESTALE.

**Cause.** The link stored its name as the first entry hint, which is the only one that 0.2 reads.

**Fix.** It appends the hint. The unlink of the source erases that name's hint, so the new one then becomes the first.

**Test.** `EntryHintOrderTest.UnconfinedLinkKeepsTheFirstHint`.

**Since 0.4.** `UnconfinedLinkKeepsTheFirstHint` was removed in 1f48e1f4, when [the code for old programs was deleted](no-mixed-versions.md).
