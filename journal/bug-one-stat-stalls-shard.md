# One `stat` stalled a shard and caused failovers

Found by a model that tested the tree policies.

**Symptom.** A path that alternated between two directories with 9,000 xattrs each took 1.7 to 16 s in one turn. Each new primary got the same
request.

**Cause.** The number of steps of a walk was bounded, but not their bytes: each of 6,400 steps hashed and decoded 64 KiB. Reading the code showed two
more costs that a user controls. An ACL check searched 1,024 groups for each of 511 entries. The path cache kept a decoded copy of the directory for
each of up to 49,152 paths and users: 123 MB for 2,000 uids in the test.

**Fix.** `Execution::read_shared_record`, which every walk of a path or of ancestors uses, fails with `ENAMETOOLONG` after 4 MiB in one run. Cached
prefixes count, so the result does not depend on the cache. The ACL check uses a hash set, and the cache stores no entry with over 2 KiB of paths,
groups and xattrs; such paths are resolved each time.

Decoding each directory once per walk was rejected: distinct large directories cost the same, and a default ACL makes them cheaply.

**Test.** `WalkBoundsTest`. The hash set has no test of its own, since only time shows it.
