# A store to a mapping changed a sealed file after its mount had stalled

Found by a model that tested the operator's tools.

**Symptom.** A mount with passthrough was paused beyond its session while a file was mapped. Another mount evicted its writer, and `subtree seal` succeeded.
A later store changed the sealed file, and `msync` and `close` succeeded. A mount that SIGTERM ended removed its own writer, with the same effect.

**Cause.** [Nothing revokes such a mapping](bug-mapping-outlasts-lock.md), and only the writer's record prevents the seal.

**Fix.** An `O_RDWR` open with passthrough sets the sticky bit of the object. While a read lease shows that such an object is open for writing, an eviction settles the file but keeps its writers.
An ending mount keeps its own too, and registers the file so that the scan finds it. The lease alone, as in a first attempt, also kept the writer of each `O_WRONLY` descriptor of a stalled mount.

**Cost.** One `fstat` per such open, and one `fchmod` per object. A stalled mount that has such an object open for writing delays a seal until it resumes or is killed, even without a mapping. A mount of release 0.2 neither sets nor checks the bit.

**Tests.** `MountSealedMappingTest`.
