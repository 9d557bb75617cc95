# `RWF_APPEND` from io_uring overwrites another mount's append

**Fixed in 0.4** by [write capabilities](mount-capabilities.md), except [at an outdated size](bug-flag-at-outdated-size-is-ignored.md). The rest describes release 0.3.

Found by a model that checked the mount. The write goes to the size that this mount last saw. `O_APPEND` is not affected.

**Cause.** [A request omits that flag](bug-untraceable-append-flag-overwrites.md), and a thread of io_uring shows no arguments in `/proc`.

**Attempt, removed.** The mount read the submission queues of the caller's process, and appended if an entry with `RWF_APPEND` had the bytes of the request.
A model that tested the mount then submitted a write at offset 0, followed by appends of the same record to other registered files: 14 of 20 such writes landed at the end of their file.

**Why the queues cannot decide.** The kernel copies an entry at its submission, and the process may reuse it at once. A completed entry stays in the queue, and a request carries no identifier of its entry.
Take a completed append of a buffer, and a pending write of that buffer at the cached size whose entry has been reused. The request and the queue are the same as for a pending append, but the results must differ.
So comparing the file, the bytes and the cached size only makes a misplaced write rarer. The mount now follows the flags of the description, as 0.2 does.

**Tests.** In `MountIoUringTest`, `AppendFlagKeepsRemoteAppend`, `DirectAppendKeepsRemoteAppend` and `LargeAppendToFixedFileKeepsRemoteAppend` are expected to fail. `WriteKeepsItsOffsetAfterReuseOfItsEntry` fails with the attempt.
