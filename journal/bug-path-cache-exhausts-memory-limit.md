# The path cache filled a server's memory

Found by a model that tested the core.

**Symptom.** After 8,000 jobs had each made and removed a directory with a 60 kB xattr, every create failed with `ENOSPC` in an empty namespace.

**Cause.** The cache kept a decoded copy of each directory, and was bounded only in entries.

**Fix.** It stores [no large entry](bug-one-stat-stalls-shard.md).

**Test.** `WalkBoundsTest.PathCacheKeepsNoCopiesOfALargeDirectory`.
