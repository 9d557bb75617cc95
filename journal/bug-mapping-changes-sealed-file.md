# A store to a mapping changes a sealed file after its mount has stalled (open)

Found by a model that tested the operator's tools. A mount with passthrough was paused beyond its session while a file was mapped. Another mount evicted its writer, and `subtree seal` succeeded.
A later store changed the sealed file, and `msync` and `close` succeeded. A mount without passthrough kept the old bytes.

**Cause.** [Nothing revokes such a mapping](bug-mapping-outlasts-lock.md), and only the writer's record prevents the seal.

**Attempt.** The eviction kept the writers while a read lease showed that the object was open for writing. That also holds for each ordinary descriptor of a stalled mount, and of any live writer,
so ended writers stayed. Five tests of the settlement failed, and the change was not kept. A `Writer` would have to record that it is mappable, which adds a field to `RegisterWriter` and to the disk format.

**Test.** `MountSealedMappingTest.MappingOfExpiredMountPreventsSeal` is expected to fail.
