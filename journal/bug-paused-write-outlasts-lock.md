# A paused write landed after its lock had expired

**Fixed in 0.4** by [write capabilities](mount-capabilities.md). The rest describes release 0.3.

Found by a model that checked the mount. A mount was stopped between its check of the lease and its write. The write then overwrote the next holder's data.

**Cause.** No check in user space is atomic with the system call that follows it.

**Fix.** While a file has locks, each write, truncation and allocation uses a duplicate of the object's descriptor. Before the check, the thread starts a timer of an eighth of the session timeout that signals this thread.
The handler replaces the duplicate with an `O_PATH` descriptor. It runs before the resumed thread's next instruction, so a late call fails with EBADF. The mount then checks the locks again, and repeats the call or returns EIO.

**Cost.** Seven more system calls per change of a locked file; not measured.

**What remains.** A call that stalls inside the kernel or the storage for over three eighths of the timeout, as on a partitioned NFS client, cannot be recalled. Nor does the timer help on a paused
virtual machine whose clock stops, or for [a passthrough mapping](bug-mapping-outlasts-lock.md).

**Attempt.** Each write of a locked file was made to hold the lock on the object, like an append, which orders a stalled write before those of the next holder. But a paused mount then kept that lock, and both tests below hung, so an expiry no longer freed the file. The next holder's reads would not be ordered either.

**Tests.** `MountLockScopeTest.PausedWriteDoesNotOverwriteTheNextHolder`; `MountStalledWriteTest.StalledWriteDoesNotOverwriteTheNextHolder`, which stalls a mount without a timer, is expected to fail.
