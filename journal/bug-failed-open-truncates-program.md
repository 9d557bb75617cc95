# A refused open truncated the file

Found by a model that tested the clients.

**Symptom.** `open(O_RDONLY | O_TRUNC)` of a running program failed with ETXTBSY, and emptied it.

**Cause.** With `FUSE_ATOMIC_O_TRUNC` the mount truncated in the open, before the checks of the kernel.

**Fix.** That feature is off, so the kernel sends the truncation after its checks. It is settled like any other, which costs an open with `O_TRUNC` of an existing file one more commit.

**Test.** `MountOpenFileTest.RefusedTruncatingOpenKeepsContents`.
