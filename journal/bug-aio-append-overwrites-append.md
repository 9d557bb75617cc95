# `RWF_APPEND` in `io_submit` overwrote another append

Found by a model that tested the clients.

**Symptom.** The append went to the size that this mount last saw, over a synced record of another mount.

**Cause.** The mount did not know that system call.

**Fix.** It reads the submitted requests. A write is an append if one of them has the flag, and none without it covers that range. The FUSE request does not
name its `iocb`, so a batch in which both hold, or one of over 1,024 requests, still writes at the offset.

**Test.** `MountAppendTest.AsynchronousAppendFollowsRemoteAppend`; `AsynchronousAppendInsideRangeOfAnotherRequestIsAppended` is expected to fail.
