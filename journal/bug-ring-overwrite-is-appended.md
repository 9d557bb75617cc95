# An io_uring write with `RWF_NOAPPEND` was appended

Found by a model that tested the mount.

**Symptom.** On a descriptor with `O_APPEND`, the bytes landed at the end instead of at their offset.

**Cause.** A request has only the flags of the description, and the mount searched the submission queues only for `RWF_APPEND`.

**Fix.** A request is no append if an entry with `RWF_NOAPPEND` has its offset and its bytes, and no append at the cached size has those bytes.

**Cost.** Each append from io_uring reads the caller's `/proc/PID/maps` and queues.

**What remains.** The write is still appended if the caller is untraceable, if the mount [misses the entry](bug-ring-append-overwrites-append.md), or if the entry has the offset -1. An old entry of that kind would match any later append of its buffer, which would then overwrite.

**Tests.** `MountIoUringTest.WriteWithNoAppendFlagKeepsItsOffset`. `WriteWithNoAppendFlagKeepsTheFilePosition` shows what remains.
