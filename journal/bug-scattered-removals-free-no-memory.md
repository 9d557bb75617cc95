# Removing 15% of the files from all directories freed no memory

Found by a model that filled a cluster to its memory limit. Creates kept failing with ENOSPC.

**Cause.** A leaf was reallocated only with 1,536 unused bytes, which is half of its size.

**Fix.** It also shrinks if that frees a step of 512 bytes, and it has two records fewer than at its allocation. A lower threshold in bytes alone would conflict with the 512 spare bytes
that a compaction adds, and copy a leaf twice for every few alternating erases and insertions. The count fits in the existing header.

**Tests.** `StateStoreTest.ScatteredErasuresFreeMemory`.
