# Reads through a symlink to another shard timed out

Found by a model that tested the namespace.

**Symptom.** Of 20,000 concurrent `stat` calls on an idle cluster, 15,572 failed after 120 s, and the shard failed over five times.

**Cause.** A read that needed a further record after a probe fell back to locks at once. Each call then held the symlink exclusively for two commits.

**Fix.** The probed record is fetched as a grant, and the run repeats. Locks remain the fallback after six revocations. Several probes in a row would
not be linearizable.

**Test.** `ContentionTest`, with `StatThroughSymlinkToDirectory` and `StatThroughSymlinkToHardLink`. In the simulator, 1,000 calls took 2.4 s before,
and take 2 ms.
