# A write-back undoes another mount's truncation

Found by a model that tested the mount.

**Symptom.** Without passthrough, a file that one mount truncated during another mount's `msync` grew again.

**Cause.** A write-back checks the object's size once, and then writes its changes. A truncation recalled the pages only after it had taken effect.

**Fix.** A truncation also recalls them first, as an overwrite and a zeroing `fallocate` do. That costs one more `F_OFD_GETLK` call.

**Limit.** A store between that recall and the truncation is concurrent with it. If its write-back has checked the size by then, it can still extend the file.

**Tests.** `MountPageWritebackTest.TruncationFollowsRemoteWritebackInProgress`. `StoreToAppendedByteDuringTruncationIsWrittenBack` now pauses the other mount after the first recall.
