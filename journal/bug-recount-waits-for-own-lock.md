# A recount waited for its own lock

Found by a model that tested quotas under load. No release has it.

**Symptom.** The recount of a directory never ended, and its files stayed locked, also after a restart. One earlier call had failed with ENOTDIR at a file in it.

**Cause.** That call left another shard with a grant of the file. So the step that rewrites the page locked its files to revoke the grant, and ran again. Its scan waited for every lock in the range, its own included.
The design assumed that only directories and symlinks have sharers, and the random workload had no path through a file.

**Fix.** A scan ignores the locks of its own transaction.

**Tests.** `QuotaTest.RecountCorrectsFileThatAnotherShardHasCached`. `RandomQuotaTest` now makes such calls.
