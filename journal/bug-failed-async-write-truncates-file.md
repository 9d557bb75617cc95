# A failed io_uring or AIO write truncated the file to the mount's cached size

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that tested the mount.

**Symptom.** After EDQUOT, ENOSPC or EFAULT, the bytes that other mounts had appended and synced were gone. On Linux 6.1, a failed `write` with `O_DIRECT` did that too.

**Cause.** `fuse_direct_IO` follows a failed write beyond `i_size` with `fuse_do_truncate`. Its SETATTR equals that of `ftruncate`, and the mount executed it.

**Fix.** The mount refuses that truncation; the kernel ignores the error. It recognizes it by the caller's system call, or for io_uring by the kernel stack. If it can read neither, it refuses a truncation that directly follows
the same thread's failed WRITE. A real `ftruncate` never does, because `do_truncate` first queries `security.capability`.

**Cost.** Each `ftruncate` reads its caller's system call.

**What remains.** A write from an unreadable buffer sends no WRITE. Its truncation is executed if the caller is untraceable, or uses io_uring on a mount without `CAP_SYS_ADMIN`. Refusing every such truncation would break `ftruncate` there.

**Tests.** `MountIoUringTest.FailedAppendKeepsRemoteAppend`, `WriteOfUnreadableBufferKeepsRemoteAppend`, `TruncationAfterFailedWriteIsExecuted` and `TruncationIsExecuted`. `UntraceableWriteOfUnreadableBufferKeepsRemoteAppend` shows what remains.
