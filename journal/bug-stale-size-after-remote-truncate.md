# A lock hid another mount's truncation from `lseek(SEEK_END)`

Found by a model that tested the mount.

**Symptom.** Without passthrough, mount A wrote 25,000 bytes, B truncated the file, A took a lock, and B wrote 100 bytes. A's seek returned 25,000.

**Cause.** The lock lowered the mount's record of the kernel's size, although its reply carries none. The seek took 100 for a growth and sent a
notification, so the kernel discarded the reply that would have lowered its size.

**Fix.** Only what lowers the kernel's size lowers the record: a reply with attributes, or a short read of pages, which was not recorded before. `fallocate`
had the same mistake as the lock. There is no cost.

**Test.** `MountSizeTest.SeekSeesRemoteTruncationThatPrecededALock`.
