# `RWF_APPEND` in `io_submit` overwrote another append

Found by a model that tested the clients.

**Symptom.** The append went to the size that this mount last saw, over a synced record of another mount. After a first fix it still did if the call had over 1,024
requests, or another write, even to another file, covered that offset.

**Cause.** The mount did not know that system call. A FUSE request does not name its `iocb`, and the first fix compared only offsets.

**Fix.** The mount reads all submitted requests, and considers those whose descriptor refers to the file. The kernel executes them in order. The first write at an offset whose
bytes equal those of the FUSE request has sent it, unless an earlier append has the same bytes and the kernel's size is that offset. Otherwise an append has.
A call that mixes appends with writes of identical bytes to that same offset of one file [can still be misread](bug-aio-write-is-mistaken-for-another.md).

**Cost.** Each write of a call with an append reads all its requests again, and each write of `io_submit` reads at least their headers.

**Tests.** `MountAppendTest.AsynchronousAppend*`.
