# Later large reads starve a refused one (open)

Found by a model that tested the core.

**Symptom.** One process kept 32,768 listings of 1,000 files in flight. In their order each would have waited about 20 s, but up to 771 failed with ETIMEDOUT after 120 s. With 128 in flight, the longest took 1.3 s.

**Cause.** A shard refuses a listing, `getxattr` or `listxattr` while the client has 2 MiB of unread replies. The client repeats a refused request after a backoff, but sends a new one at once, so new ones take the free capacity.

**Proposed fix.** After such a refusal, queue the process's reads of these kinds in the shard's `ShardQueue`, and admit them in order as results arrive.

**Test.** `RefusedRequestTest.LaterLargeReadsDoNotStarveARefusedOne`, which is expected to fail. With 128 reads of 60 kB in flight, one waits for all 2,047 others.
