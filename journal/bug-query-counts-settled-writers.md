# A query in a snapshot treated a settled file as being written

Found by `canopy_simulator --features`, which compares two queries of one snapshot.

**Symptom.** `fs find --older-than` and `fs du` with that filter omitted a snapshot's file that had been open for writing at the cut. A hard-linked one was omitted or not, depending on the shard of its inode.

**Cause.** A snapshot's inode keeps its writers, and a `stat` hides those that have settled. A slice evaluated the stored attributes, so only the entries that the client looked up were right.

**Fix.** A slice hides settled writers too.

**Test.** `SnapshotContentsTest.QueryTreatsSettledOpenFilesAsUnwritten`.
