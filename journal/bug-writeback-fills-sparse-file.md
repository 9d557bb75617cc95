# A write-back filled the holes of a sparse file

Found by a model that tested [the removal of the merge](bug-merged-writeback-undoes-write.md), of which it was a regression.

**Symptom.** Without passthrough, a program read a sparse file of 512 MiB, and stored one byte per MiB. On an ext4 of 100 MiB, its `msync` failed with ENOSPC after 102 bytes.

**Cause.** The reads had cached the object in large folios. A store to a mapping allocates all blocks of its folio, and the write-back stores through one.

**Fix.** `store_ranges` first maps its pages with `MADV_POPULATE_READ`, and `MADV_COLD` then splits each folio that exceeds them. The same program now allocates 2,056 KiB.

**Cost.** Two more system calls per write-back. They are hints: a folio that is dirty or mapped elsewhere is not split, and is allocated whole as with passthrough or on ext4 itself.

**Test.** `ScatteredWriteTest.StoresLeaveCachedFileSparse`, which is sensitive only on a file system with large folios.

**Since 0.4.** `StoresLeaveCachedFileSparse` was removed in a7e993fe, when [write capabilities](mount-capabilities.md) replaced the path of file contents.
