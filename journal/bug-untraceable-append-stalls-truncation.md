# An untraceable append and another mount's truncation wait for each other

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that tested the mount. Both calls take 10 s or more. The recall then times out, so the truncating mount's mappings [can be outdated](bug-missed-recall-mixes-records.md) until the truncation ends.

**Cause.** An append of at least 256 bytes and unknown length keeps the append lock for a possible next part, and recalls the other mounts' pages with it. The truncation waits for that lock,
while its kernel suspends write-backs (`fuse_set_nowrite`). So a mount without passthrough that has a dirty page cannot answer the recall. A traceable append releases the lock before its recall.

**Options.** None was built; each replaces the stall with a wrong result.

| Option | Obstacle |
| --- | --- |
| Release the append lock during the recall | Another mount's append could land between two parts of one call. |
| Recall after the reply | The append would return before the mappings show it. |
| Release the truncating mount's tokens while it waits for the lock | Its mappings would miss all writes meanwhile, also when it only waits for a large append. |

**Test.** `MountRequestOrderTest.UntraceableAppendAndTruncationDoNotWaitForEachOther` is expected to fail. With a traceable caller, its calls end at once.
