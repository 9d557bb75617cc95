# `lseek(SEEK_END)` returned an outdated size during `stat` calls

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that tested the mount.

**Symptom.** One thread appended alternately through two mounts with `lseek(SEEK_END)` and a synced write, while others called `stat`. About one record in
1,000 was overwritten, and 62 of 934 on NFS.

**Cause.** `lseek` sends a getattr and then uses the kernel's cached size. The kernel discards the reply if it has meanwhile processed a notification or
another reply, even an older one (`fuse_change_attributes`). The mount assumed that each reply is applied.

**Fix.** A size that only a reply has carried is unconfirmed, and the getattr of a description confirms it first. An invalidation makes the kernel
discard all older replies. A store of the last byte then raises the size; an open without passthrough and a granted lock do the same. No notification
lowers a size. So after a truncation the mount opens the caller's descriptor through `/proc`, and calls `statx` on it until the kernel has applied a reply.

| Option | Outcome |
| --- | --- |
| Send the replies of an inode in order | Not built. Each caller applies its reply when it is scheduled. |
| Store no byte, which would save its read | Built. `fuse_write_update_attr` ignores an empty store. |

**Cost.** The first open of a file without passthrough reads its last byte, and so does a seek after another mount's growth. A reply whose size has changed
costs a second `statx` of the object. The first seek to the end, and one after a truncation, reads `/proc`.

**What remains.** If the mount may not trace the caller, a seek just after another mount's truncation still depends on the reply.
`MountRequestOrderTest.UntraceableSeekSeesRemoteTruncationDuringStat` holds the two replies in that order, and is expected to fail.

**Tests.** `MountSizeTest.SeekSeesRemoteGrowthDuringStatCalls` (14 to 27 wrong of 10,000 before the fix) and `SeekSeesRemoteTruncationDuringStatCalls` (1 to 4 of 900).
The mount's model test found that a first version failed a seek after `O_TRUNC` with EINVAL: `SeekAfterTruncatingOpenReturnsZero`.
