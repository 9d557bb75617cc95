# A concurrent write-back undid a hole punch

Found by a model that tested the fixes of the page baselines. Release 0.2 has it too.

**Symptom.** Without passthrough, one process punches a hole into a part of a page and calls `fsync`. Another stores to other bytes of that page and unlocks.
The old bytes returned in 15 and 16 of 1,000 rounds, and in none without the stores or with passthrough.

**Cause.** The mount zeroed the object before the reply, and the kernel zeroes its page after it. A write-back in between carried the old bytes.

**Fix.** A write-back [omits the bytes that no program has changed](mount-page-writeback.md), and the mount drops the pages before the reply.

**Test.** `MountPageWritebackTest.WritebackKeepsConcurrentHolePunchAndWrite`.
