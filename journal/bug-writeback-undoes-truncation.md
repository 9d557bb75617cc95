# A write-back to a network file system undoes another mount's truncation

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that tested the mount. Release 0.2 has it on all storage. It is fixed for local storage, and for stores that precede the truncation.

**Symptom.** Without passthrough, a file that one mount truncated during another mount's `msync` grew again.

**Cause.** A write-back checks the object's size once, and then writes its changes. A truncation recalled the pages only after it had taken effect.

**Fix.** A truncation also recalls them first, as an overwrite and a zeroing `fallocate` do. That costs one more `F_OFD_GETLK` call.

A store between that recall and the truncation is concurrent with it. On local storage its write-back [goes through a mapping](bug-merged-writeback-undoes-write.md), which cannot extend the file.
As with any mapping, bytes that it stores in the last page beyond the new size can reappear if the file grows.

**Why it is open.** Elsewhere the size is checked before each 64 writes, and a truncation just after that check is still undone. No write of NFS depends on the size.
The append lock would exclude the truncation, but then a mount that pauses in a write-back [blocks the others](bug-paused-merge-blocks-writes.md). A second truncation afterwards could remove a later write.

**Tests.** `MountPageWritebackTest.TruncationFollowsRemoteWritebackInProgress` and `WritebackKeepsConcurrentTruncation` cover the fixes. `WritebackToNetworkStorageKeepsConcurrentTruncation` expects the failure.
