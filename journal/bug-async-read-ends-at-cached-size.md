# An io_uring read ended at the cached size, before its own append (open)

Found by a model that tested the mount.

**Symptom.** After another mount's append, a descriptor did not see the bytes that it had appended and synced itself.

**Cause.** `fuse_direct_IO` returns 0 without a request at or beyond `i_size`. The reply to an append raised that size only to the kernel's offset plus the length.

**Fix.** Before it replies to such an append, the mount raises the kernel's size to that of the object.

**Cost.** One `statx` per append, and a few notifications if another mount has appended.

**What remains.** A reader that only follows another mount's appends sends no request, so it needs a `stat`, an `open` or a lock, as for `sendfile`.

**Tests.** `MountIoUringTest.ReadShowsOwnAppendAfterRemoteAppend`. `ReadShowsRemoteAppend` shows what remains.
