# The mount mistakes one write of an `io_submit` for another

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Suspected by a model that tested the mount, and reproduced by one that fixed bugs. It takes one `io_submit` with both an append and a write at an offset to one file. Two cases are fixed.

**Symptom.**

1. If another thread changed the buffer of the write at an offset, that write was appended: 740 of 2,000 on a loaded machine.
2. The second part of an append of over 1 MiB overwrote another mount's append, if a later write had the same bytes at that offset.

**Cause.** A request does not name its `iocb`, so the mount [compares bytes](bug-aio-append-overwrites-append.md). It took a request without a match for an append, and recognized only the first part of an append.

**Fix.** If no bytes match, the first `iocb` that fits the offset decides. The next part of an append is compared at its position in that append.

**What remains.** That position is unknown if the call's appends to the file differ in size, so case 2 then remains. By the code, a `stat` that raises the kernel's size just before the mount reads it has the same effect on a first part.
Counting the requests is not safe: an unreadable buffer fails without one, and the next call can have the same arguments. The mount would then misplace the writes of calls that it now gets right.

**Refuted.** The request of an earlier call cannot meet a later one's `iocb`s: without `FUSE_ASYNC_DIO`, `io_submit` waits for each reply. The [refusal of a truncation](bug-failed-async-write-truncates-file.md) compares no bytes.

**Tests.** In `MountAppendTest`, `AsynchronousWriteOfChangingBufferKeepsItsOffset` and `LargeAsynchronousAppendPrecedesWriteOfSameBytes` fail without the fix. `AsynchronousAppendsOfTwoSizesPrecedeWriteOfSameBytes` is expected to fail.
