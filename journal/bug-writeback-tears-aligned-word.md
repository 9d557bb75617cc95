# A write-back tears an aligned word (open)

Found by a model that tested the mount.

**Symptom.** Without passthrough, a program replaces `0x0001000100010001` with `0x0002000200020002` in one store. During the write-back, another mount can read a mixture of both, and a crash of the mount makes that permanent.

**Cause.** The word has four runs of changed bytes, and [each is a write of its own](bug-merged-writeback-undoes-write.md).

**Why it is open.** One write for the word includes its unchanged bytes. Four stores of single bytes leave the same page, and then the bytes between them can belong to another writer, as in `MountPageWritebackTest.WritebackKeepsWriteWithoutRecall`.
Reading them from the object first brings back the removed merge, which undoes the writes of mappings with passthrough and of mounts of 0.2. A compare-and-swap on a mapping of the object could serve local storage, but not NFS. It was not built.

**Tests.** `MountPageWritebackTest.WritebackOfAlignedWordIsAtomic` expects the failure.
