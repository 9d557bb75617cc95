# An import charged a quota for blocks that only the source had

Found by a model that tested the operator's tools.

**Symptom.** 10 MiB of files with preallocated blocks counted as 80 MiB, and a create failed with EDQUOT. A source's replicas or parity would do the same.

**Cause.** The import stored the source's `st_blocks`, but copies no preallocation.

**Fix.** It stores at most the blocks of the size.

**Test.** `ImportTest.CountsNoBlocksBeyondTheSize`.
