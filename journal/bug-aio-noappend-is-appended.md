# `io_submit` ignores RWF_NOAPPEND

Found by a model that tested the mount. Such a write through an O_APPEND descriptor was appended, as in 0.2.

**Cause.** By the code, `is_submitted_append` reads only RWF_APPEND from an `iocb`.

**Open.** No fix was tried.

**Test.** `MountAppendTest.AsynchronousWriteWithNoAppendFlagKeepsItsOffset` is expected to fail.
