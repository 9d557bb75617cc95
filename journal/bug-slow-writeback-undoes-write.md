# A slow write-back undoes another mount's later write

Found by a model that tested the mount.

**Symptom.** Without passthrough, the `msync` of 192 MiB of scattered stores overwrote a write that another mount had made and synced meanwhile.

**Cause.** The write's [recall](mount-page-writeback.md) ended after 10 s, although the holder of the token was still writing back.

**Fix.** During a renewal, each write of a write-back of the file toggles a progress flag, at most every 0.5 s. The flag is one more OFD lock on `import.lock`. A recall ends only after 10 s without a toggle.
So a change can wait for as long as the write-back takes. A single write to the storage that takes over 10 s still counts as a pause.

**Tests.** `MountPageWritebackTest.WriteFollowsRemoteWritebackThatExceedsRecallTimeout`.

**Since 0.4.** `WriteFollowsRemoteWritebackThatExceedsRecallTimeout` was removed in a7e993fe, when [write capabilities](mount-capabilities.md) replaced the path of file contents.
