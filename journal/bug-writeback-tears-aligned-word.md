# A write-back tore an aligned word

Found by a model that tested the mount. No release had it.

**Symptom.** Without passthrough, a program replaced `0x0001000100010001` with `0x0002000200020002` in one store. During the write-back, another mount could read a mixture of both, and a crash of the mount made that permanent.

**Cause.** The word has four runs of changed bytes, and each was a write of its own.

**Fix.** The [merge](bug-merged-writeback-undoes-write.md) is back. It also applies to just two runs that share an aligned 64-bit word, and it writes whole words.

**Limit.** If the storage refuses the lock of the pages, or other mounts hold it during 100 attempts, the runs are still written separately.

**Tests.** `MountPageWritebackTest.WritebackOfAlignedWordIsAtomic`.
