# A write-back to a network file system tears an aligned word

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that tested the mount. It is fixed for local storage. Release 0.2 wrote whole pages, which tore no word but [undid other mounts' writes](bug-dirty-page-undoes-remote-write.md).

**Symptom.** Without passthrough, a program replaces `0x0001000100010001` with `0x0002000200020002` in one store. Until the `msync` returns, another mount can read a mixture of both, and a crash of the mount makes that permanent.

**Cause.** The word has four runs of changed bytes, and each is a write of its own.

**Fix for local storage.** Each aligned 64-bit word changes in [one atomic instruction](bug-merged-writeback-undoes-write.md) on a mapping of the object.

**Why it is open.** Four stores of single bytes leave the same page, and then the bytes between them can belong to another writer, as in `MountPageWritebackTest.WritebackKeepsWriteWithoutRecall`.
One write for the word includes those bytes, because a WRITE of NFS has neither a mask nor a condition. Reading them first under a lock was built and removed: a mount of 0.2 takes no such lock, and lost synced writes.

**Tests.** `MountPageWritebackTest.WritebackOfAlignedWordIsAtomic` covers the fix, and `WritebackOfAlignedWordToNetworkStorageIsAtomic` expects the failure.
