# `io_submit` ignored RWF_NOAPPEND

Found by a model that tested the mount. Such a write through an O_APPEND descriptor was appended, as in 0.2.

**Cause.** The mount read only RWF_APPEND from an `iocb`.

**Fix.** It [finds the `iocb`](bug-aio-append-overwrites-append.md) that has sent the request, and applies both flags.

**Test.** `MountAppendTest.AsynchronousWriteWithNoAppendFlagKeepsItsOffset`.
