# A concurrent write-back undoes a hole punch (open)

Found by a model that tested the fixes of the page baselines. Release 0.2 has it too.

**Symptom.** Without passthrough, one process punches a hole into a part of a page and calls `fsync`. Another stores to other bytes of that page and unlocks.
The old bytes returned in 15 and 16 of 1,000 rounds, and in none without the stores or with passthrough.

**Cause,** inferred. `CachedPages::zero_range` zeroes the object before the reply, and the kernel zeroes its page after it. A write-back in between carries the old bytes.

**Not tried.** Patch such write-backs with zeros and invalidate the partial pages before the reply, as `write_uncached_bytes` does. There is no test yet.
