# A large append is split although it never stalls (open)

Found by a model that tested the mount.

**Symptom.** An append of 2 GB returned a short count after 1 s, if its mount also appended to other shared files. An `RWF_APPEND` of 8 MiB returned its full count with another mount's record inside, if a local process called `fstat`: 17 of 50 times.

**Cause.** A recall waits for the inode lock, and took 1 s without it for a deadlock whenever any file of the mount waited for a grant. Its limit of 10 s also ran from the start of the recall.
A write at the current size is not traced, so an `RWF_APPEND` counted as a plain write, whose grant another thread's `stat` or `close` may end.

**Fix.** Each running or finished part restarts both timeouts. An untraced write at the end keeps its grant if its request was full, or if the file has another writer. It gets the timeouts of an append, and after a full request its short count too.

**Rejected.** Tracing each write at the end would slow all sequential writes. Keeping the grant after each would add a commit to every small file that one thread writes and another closes.
So an `RWF_APPEND` of over 256 small buffers can still be split if a local `stat` and another mount's first write both fall between two of its parts.

**Cost.** One more commit if another thread closes a file whose last write was a multiple of 1 MiB, or that has other writers.

**Tests.** `MountStalledWriteTest.SlowAppendIsAtomicWhileItsMountWaitsForAnotherFile`, `MountAppendTest.StatBetweenThePartsOfAnAppendByFlagKeepsItAtomic`.
